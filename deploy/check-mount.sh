#!/bin/sh
# Fails if the disk that held a node's folder at its last start is not mounted. The node
# would take the bare mount point for a new disk, and fill the root file system.
# RequiresMountsFor= knows only the disks in /etc/fstab, so the mount point is kept in NOTE.
set -eu
folder=${1:?usage: check-mount.sh FOLDER NOTE} note=${2:?usage: check-mount.sh FOLDER NOTE}

if [ -s "$note" ] && ! mountpoint -q "$(cat "$note")"; then
	echo "$(cat "$note") held $folder, and is not mounted. If that disk is gone for good, delete $note." >&2
	exit 1
fi
while [ ! -e "$folder" ]; do folder=$(dirname "$folder"); done
mount=$(findmnt --noheadings --first-only --output TARGET --target "$folder")
# A full root file system must not keep a node from starting, so an unchanged note is left alone.
[ "$mount" = / ] || { [ -s "$note" ] && [ "$(cat "$note")" = "$mount" ]; } || echo "$mount" >"$note"
