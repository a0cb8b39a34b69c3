# A store under lasting pressure

One store of five ran for 25 ms in each 100, with `--log-mib 16` and a `GOMEMLIMIT` of 256 MiB. The program was 6b007398, on two cores, with a backup. It was one run, planned for 35 minutes, with no other fault, so it says nothing of refills or of states set aside.

```sh
scripts/ageing pressure --dir DIR --users 20000 --entries 20000 --rate 1200 --workload transfers --http2 --probe-every 20s --seconds 2100 --every 60
```

The log stays at twice its limit, which is where `LogOverrun` ends the flushers' rests. Files were still growing after 22 minutes.

```
300 s: under pressure 77%, log up to 32 MiB, memory 174 MiB, 529 goroutines, 2115 of 3527 files open, folder 73 MiB, oldest flush 117 s, newest cut 311 2.5 s old
600 s: under pressure 86%, log up to 32 MiB, memory 203 MiB, 531 goroutines, 2615 of 4598 files open, folder 122 MiB, oldest flush 114 s, newest cut 613 2.5 s old
900 s: under pressure 95%, log up to 32 MiB, memory 190 MiB, 532 goroutines, 2837 of 5545 files open, folder 172 MiB, oldest flush 114 s, newest cut 910 2.5 s old
1200 s: under pressure 85%, log up to 32 MiB, memory 187 MiB, 529 goroutines, 3548 of 6857 files open, folder 217 MiB, oldest flush 115 s, newest cut 1207 2.3 s old
1500 s: under pressure 77%, log up to 32 MiB, memory 200 MiB, 531 goroutines, 3800 of 7455 files open, folder 263 MiB, oldest flush 115 s, newest cut 1505 2.3 s old
1800 s: under pressure 80%, log up to 33 MiB, memory 210 MiB, 529 goroutines, 4283 of 8691 files open, folder 308 MiB, oldest flush 116 s, newest cut 1805 1.7 s old
2100 s: under pressure 68%, log up to 32 MiB, memory 205 MiB, 530 goroutines, 4138 of 8874 files open, folder 347 MiB, oldest flush 114 s, newest cut 2101 2.2 s old
check passed; 2682036 answered, 0 failed_at_survivors, 0 dropped, 16802 late, outages, s: [] worst second's p99: reads 0 ms writes 1397 ms
```
