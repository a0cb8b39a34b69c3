"""The faults that a host does to its own nodes, by its own clock.

A command sent to 1,000 machines reaches them seconds apart. Timers set beforehand
agree as closely as the machines' clocks do.
"""

import json
import os
import re
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from host import Clock, metrics
from layout import call

# On a busy host nft takes a while to start, so it is started early and waits for its rules.
CUT_LEAD_SECONDS = 3


def follow(host, start):
    """Do the steps that are still to come. A host that lost its power runs this again."""
    clock = Clock(start)
    mine = [(step, node) for step in host.plan["steps"] for node in host.nodes
            if step["do"] in ACTIONS and step["at"] > clock.now() and re.fullmatch(step["on"], node["name"])]

    def perform(step, node):
        clock.sleep_until(step["at"] - (CUT_LEAD_SECONDS if step["do"] == "cut" else 0))
        ACTIONS[step["do"]](host, node, step, clock)

    with ThreadPoolExecutor(len(mine) or 1) as pool:
        for done in [pool.submit(perform, *pair) for pair in mine]:
            done.result()


def note(host, clock, text):
    with open(host.results / f"faults-{clock.instant}.txt", "a") as notes:
        print(f"{clock.now():.3f} {text}", file=notes)


def freeze(host, node, step, clock):
    host.signal(node["name"], signal.SIGSTOP)
    note(host, clock, f"froze {node['name']}")
    clock.sleep_until(step["until"])
    host.signal(node["name"], signal.SIGCONT)


def restart(host, node, _step, _clock):
    host.kill(node["name"])
    host.start_node(node)


def kill(host, node, step, clock):
    host.kill(node["name"])
    note(host, clock, f"killed {node['name']}")
    clock.sleep_until(step["until"])
    host.start_node(node)


def cut(host, node, step, clock):
    """Drop this host's packets to and from the other sites' nodes. It needs root and nftables."""
    if node is not host.nodes[0]:
        return
    others = ", ".join({socket.gethostbyname(other["host"]) for other in host.cluster if other["site"] != node["site"]})
    nft = subprocess.Popen(["nft", "-f", "-"], stdin=subprocess.PIPE, text=True)
    clock.sleep_until(step["at"])
    nft.communicate(f"""table ip cellgate_trial {{
        chain in {{ type filter hook input priority 0; ip saddr {{ {others} }} drop; }}
        chain out {{ type filter hook output priority 0; ip daddr {{ {others} }} drop; }}
    }}""")
    note(host, clock, f"cut {host.name}")
    clock.sleep_until(step["until"])
    call("nft", "delete table ip cellgate_trial")


def give_way(host, node, step, clock):
    """Pause a member whenever it leads, so that the leader ends up at another site."""
    while clock.now() < step["until"]:
        if metrics(node).get("leading"):
            freeze(host, node, {"until": clock.now() + 1}, clock)
        time.sleep(0.5)


def kill_leader(host, node, step, clock):
    """Kill the member that leads now, as soon as it has begun a failover."""
    if not metrics(node).get("leading"):
        return
    with open(host.log(node["name"])) as log:
        log.seek(0, os.SEEK_END)
        while clock.now() < step["until"]:
            if not (line := log.readline()):
                time.sleep(0.002)
            elif '"cell moved"' in line and '"isolated"' in line and re.search('"(site_dead|store_dead|link_cut)"', line):
                host.kill(node["name"])
                note(host, clock, f"killed {node['name']} after it isolated cell {json.loads(line)['cell']}")
                clock.sleep_until(step["until"])
    host.start_node(node)


ACTIONS = {"freeze": freeze, "restart": restart, "kill": kill, "cut": cut, "yield": give_way, "kill-leader": kill_leader}
