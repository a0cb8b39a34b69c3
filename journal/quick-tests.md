# Tests that a newcomer will run

## The problem

At 37f6551 the README's test command took 13 minutes on 20 cores and over an hour on two, where one test could fail for want of CPU. Nobody runs that before a commit.

Timing each test alone showed that a few packages made nearly all of it. On 32 cores:

| Package | Seconds | Spent on |
|---|---|---|
| `admission` | 265, and 1,250 of CPU | Models of overload, over many seeds |
| `sim` | 185 | 300 seeds, and lasting faults |
| `drill` | 166 | Real processes under load |
| `lab` | 129 | Real processes |
| `verify` | 119 | Real processes |
| `spec` | 103 | Exhaustive searches |

## Options

| Option | |
|---|---|
| `-short` in the README | Not tried: people type the plain command. The race step also needs `-short`, to leave out tests that start other programs |
| A build tag | Not tried: `go vet` and the linter would miss the long tests unless told, and a test could not run a small part of itself |
| A flag | Not tried: `go test ./... -long` fails in each package that does not declare it |
| Fewer seeds for everyone | Refused: CI must lose no seed or bound |
| **A variable, `CELLGATE_LONG` (kept)** | Go's cache of results takes it into account, and it reaches tests that start `go test` themselves |

A test is long if it took over 1.5 s of CPU or 2.2 s in all. Searches run a small part of themselves in the quick tests, such as 12 seeds of the simulator's 300.
One lab of real processes stays among the quick tests, so that they notice a program that does not start.

## What it costs

The quick tests see no failover on real processes under load, and no exhaustive search of the protocol. CI runs the quick tests twice, since it calls the README's command as it stands.

## From an empty build cache

The first limit had left out the build. On two cores of a busy machine, d6b103ec took 398 s from an empty cache, and building alone took 211: of its 410 s of CPU, 121 compile this module, 55 the standard library, 51 link, 37 vet, and about 40 compile the C of a zstd that Pebble imports.

| Option | |
|---|---|
| Pebble's build tag for a zstd in Go, or `-vet=off` | Not tried: people type the plain command |
| **A test is long from about half a second (kept)** | 147 of 1,160 tests, and all but four traces of the failover |

The README's lab, the simulator's first seeds, crashes at any point of the storage and the wallet's rules stay quick. a5c23e2e took **261 s from an empty cache and 91 s from a full one,** each once, beside a load average of 100 or more on the other 30 cores.
The cost is that the quick tests see less, so a change to a package needs its long tests too. CI and the mutants run them all, as before.
