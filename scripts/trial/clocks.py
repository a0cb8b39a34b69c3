"""Agreement between the hosts' wall clocks, on which the check's order of events rests."""

import random
import time

from layout import TrialError
from watch import CLOCK, fetch

SKEW_MS = 50
PATIENCE_SECONDS = 60


def offset(host):
    """Return how far this clock is ahead of the first load host's, by the quickest of some exchanges."""
    def once():
        time.sleep(random.uniform(0, 0.2))  # Every host asks at once.
        sent = time.time()
        theirs = float(fetch(host.loaders[0], CLOCK, PATIENCE_SECONDS))
        half = (time.time() - sent) / 2
        return sent + half - theirs, half
    return min((once() for _ in range(16)), key=lambda reading: reading[1])[0]


def align(host):
    """Set this host's clock by the first load host's. It needs root."""
    if host.client != 0:
        ahead = offset(host)
        time.clock_settime(time.CLOCK_REALTIME, time.time() - ahead)


def skew_ms(host):
    return host.plan.get("skew_ms", SKEW_MS)


def require_agreement(host):
    ahead = offset(host)
    if 1000 * abs(ahead) > skew_ms(host) / 2:
        raise TrialError(f"this clock is {1000 * ahead:+.0f} ms from {host.loaders[0]}'s, so the check could see stale reads that were not; run `align`")
