"""Agreement between the hosts' wall clocks, on which the check's order of events rests."""

import contextlib
import http.client
import random
import time

from exchange import CLOCK, PORT, fetch
from layout import TrialError

SKEW_MS = 50
PATIENCE_SECONDS = 60
# A host reads until it is this sure, or for this long. While hundreds are asking, an answer may wait in a queue.
EXACT_SECONDS, READING_SECONDS = 0.003, 15


def offset(host):
    """Return how far this clock is ahead of the first load host's, and the most by which that can be wrong."""
    def once(spread):
        time.sleep(random.uniform(0, spread))  # Every host asks at once.
        with contextlib.closing(http.client.HTTPConnection(host.loaders[0], PORT, timeout=20)) as server:
            server.connect()  # Timed with the request, it would shift the result by half a round trip.
            sent = time.time()
            server.request("GET", f"/{CLOCK}")
            theirs = float(server.getresponse().read())
            half = (time.time() - sent) / 2
        return sent + half - theirs, half
    fetch(host.loaders[0], CLOCK, PATIENCE_SECONDS)  # It may still be starting.
    readings, deadline = [], time.monotonic() + READING_SECONDS
    while not readings or time.monotonic() < deadline and readings[-1][1] > EXACT_SECONDS:
        readings.append(once(min(0.2 * len(readings), 2)))
    return min(readings, key=lambda reading: reading[1])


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
