# The manual's rollout fails on a host with two stores

**Found by** an independent tester, a model.

**How it showed.** With `install.sh` in `--run`, the first wave that had two stores of one host failed with `File exists`, and the rollout was undone. With a host for each store, all waves passed.

**Cause.** A wave's commands run at once, whatever their hosts, and two runs of `deploy/install.sh` remove each other's files.

## Still open

The script should take a lock, skip what is installed, and put the program in place by a rename.

It has no test, since it is a race between real processes that need root.
