"""Gathers the load hosts' parts of the check, and prints the verdict."""

import contextlib
import threading
import time

import report
import traffic
from exchange import gather, lacking, result
from layout import TrialError

MOST_VIOLATIONS = 3
# A command reaches all hosts within this time. Until then a failure may be an earlier check's.
SPREAD_SECONDS = 40


def give(host, start):
    def own_part():
        with contextlib.suppress(TrialError):  # It is published, like any other host's.
            traffic.check(host, start)

    def part(name):
        with contextlib.suppress(TrialError):
            return result(name, "part", start, patience)
        time.sleep(max(began + SPREAD_SECONDS - time.monotonic(), 0))
        return result(name, "part", start, 0)

    def progress(ended):
        own = host.log("check").read_text().splitlines() or ["no ledger read yet"]
        host.say(f"{ended} of {len(host.loaders)} parts have ended; here: {own[-1]}")

    began, patience = time.monotonic(), traffic.RECORD_SECONDS + traffic.check_seconds(host)
    host.say(f"checking, for at most {patience} s")
    own = threading.Thread(target=own_part)
    own.start()
    parts, missing = gather(host.loaders, part, patience, progress, decisive=True)
    if missing:
        print(f"check: NONE (no verdict, as parts failed or are missing: {lacking(missing)}. See check.log there, and `judge` again)", flush=True)
        raise TrialError("the check did not finish")
    text = report.merge(host, "part", parts.values())
    (report.folder(host, start) / "check.txt").write_text(text)
    lines = text.splitlines()
    print(*[line for line in lines if line.startswith("violation: ")][:MOST_VIOLATIONS], lines[-1], sep="\n", flush=True)
    if not lines[-1].startswith("check: PASS"):
        raise TrialError("a promise was broken")
