"""Agreement between the hosts' wall clocks, on which the check's order of events rests."""

import contextlib
import http.client
import random
import time

from exchange import CLOCK, PORT, fetch
from layout import TrialError

SKEW_MS = 50
PATIENCE_SECONDS = 60


def offset(host):
    """Return how far this clock is ahead of the first load host's, and the most by which that can be wrong."""
    def once():
        time.sleep(random.uniform(0, 0.2))  # Every host asks at once.
        with contextlib.closing(http.client.HTTPConnection(host.loaders[0], PORT, timeout=20)) as server:
            server.connect()  # Timed with the request, it would shift the result by half a round trip.
            sent = time.time()
            server.request("GET", f"/{CLOCK}")
            theirs = float(server.getresponse().read())
            half = (time.time() - sent) / 2
        return sent + half - theirs, half
    fetch(host.loaders[0], CLOCK, PATIENCE_SECONDS)  # It may still be starting.
    return min((once() for _ in range(16)), key=lambda reading: reading[1])


def align(host):
    """Set this host's clock by the first load host's. It needs root."""
    if host.client != 0:
        ahead, _ = offset(host)
        time.clock_settime(time.CLOCK_REALTIME, time.time() - ahead)


def skew_ms(host):
    return host.plan.get("skew_ms", SKEW_MS)


def require_agreement(host):
    ahead, error = offset(host)
    if 1000 * (abs(ahead) + error) > skew_ms(host) / 2:
        raise TrialError(f"this clock is {1000 * ahead:+.0f} ms from {host.loaders[0]}'s, give or take {1000 * error:.0f}, "
                         "so the check could see stale reads that were not; run `align`, or raise skew_ms")
