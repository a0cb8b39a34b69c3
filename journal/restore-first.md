# A restore that serves first

## Measured
