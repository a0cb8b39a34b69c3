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
