"""Runs a scripted trial of Cellgate on many machines. See docs/scale.md.

`configure` writes a folder to copy to every host. The other commands run on each
host and do that host's part. None of them starts anything on another machine.
"""

import argparse
import sys
import time
from pathlib import Path

import clocks
import faults
import layout
import report
import traffic
import verdict
import watch
from host import Host


def run(host, start, no_check):
    """Follow the plan from the agreed start, then report and check the record."""
    if host.client is None:
        faults.follow(host, start)
        return
    if host.client == 0:
        report.note_placement(host, start)
    try:
        traffic.load(host, start)
        traffic.measure(host, start)
    except layout.TrialError as error:
        if host.client != 0 or time.time() < start:
            raise
        host.say(error)  # The others' figures are still worth having.
    figures(host, start)
    if not no_check:
        judge(host, start)


def figures(host, start):
    """Print a finished load's report, which checks nothing. The first load host does it."""
    if host.client == 0:
        report.write(host, start)


def judge(host, start):
    """Check this host's share of a finished load. The first load host gives the verdict."""
    if host.client == 0:
        verdict.give(host, start)
    elif host.client is not None:
        traffic.check(host, start)


def parser():
    top = argparse.ArgumentParser(prog="scripts/trial", description=__doc__)
    commands = top.add_subparsers(required=True, metavar="COMMAND")

    def command(name, function, parents=()):
        sub = commands.add_parser(name, help=function.__doc__.split("\n")[0], parents=parents)
        sub.set_defaults(function=function)
        return sub

    configure = command("configure", layout.configure)
    configure.add_argument("hosts", type=Path, help="a file with HOST SITE ROLE on each line")
    configure.add_argument("plan", type=Path, help="a JSON file such as scripts/plans/peak.json")
    configure.add_argument("--out", type=Path, required=True, help="the folder to write")
    configure.add_argument("--cellgate", default="cellgate", help="the program")

    on_host = argparse.ArgumentParser(add_help=False)
    on_host.add_argument("--dir", type=Path, required=True, help="the folder that configure wrote")
    on_host.add_argument("--host", required=True, help="this machine's name in the list of hosts")
    on_host.add_argument("--data", type=Path, required=True, help="a folder for the nodes' data")
    on_host.add_argument("--work", type=Path, required=True, help="a folder for logs, records and results")
    on_host.add_argument("--cellgate", default="cellgate", help="the program")
    for name, function in [("seed", Host.seed), ("start", Host.start), ("align", clocks.align), ("ready", Host.ready), ("stop", Host.stop), ("watch", watch.watch)]:
        command(name, function, [on_host])
    for name, function in [("run", run), ("report", figures), ("judge", judge)]:
        sub = command(name, function, [on_host])
        sub.add_argument("--start", type=int, required=True, help="the agreed start, in Unix seconds")
        if function is run:
            sub.add_argument("--no-check", action="store_true", help="end with the report, and check nothing")
    return top


def main():
    args = vars(parser().parse_args())
    function = args.pop("function")
    try:
        if "host" in args:
            args["host"] = Host(args["host"], *(args.pop(key) for key in ("dir", "data", "work", "cellgate")))
            function(args.pop("host"), **args)
        else:
            function(**args)
    except (layout.TrialError, OSError) as error:
        sys.exit(f"trial: {error}")


main()
