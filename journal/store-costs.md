# What a request costs a store

**Problem.** At 150,000 requests/s, stores took 25 to 33 µs for each, where the roofline is about 7.

## Cells are dealt to workers

A fixed hash gave each cell its worker, so two hot cells could share one core. A store now deals its cells out again every 50 ms, by their work, over as many workers as its load needs.
One further worker stands aside from the rounds, and borrows each cell that is to be installed or erased, since both wait for a sync of a folder.

The first version sent a copy of each waiting record along with a cell. A build that moved every cell every 50 ms never started: the copies were copied in turn. A cell now waits until its worker has heard the record.
