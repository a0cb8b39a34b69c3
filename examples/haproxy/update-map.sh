#!/bin/sh
# Writes the cell-to-site table to MAP, from the first member that has a current one.
# Exits with 0 if HAProxy needs a reload, 3 if MAP was current, and 1 if no member had a table:
#
#   update-map.sh cells.map https://a.example:7050 https://b.example:7050 && systemctl reload haproxy
#
# It needs CELLGATE_ADMIN_TOKEN, and for HTTPS the cluster's authority in CURL_CA_BUNDLE.
set -eu
map=${1:?usage: update-map.sh MAP MEMBER_URL...}
shift
: "${CELLGATE_ADMIN_TOKEN:?}"

# The gateways' states are saved last, and at every run, so that they are fresh for any reload.
# The later columns would override CHECK_PORT and CLUSTER_CA.
save_states() {
	echo 'show servers state' | curl --silent --max-time 2 --unix-socket "$map.sock" telnet://haproxy | cut -d ' ' -f 1-20 >"$map.new" &&
		[ -s "$map.new" ] && mv "$map.new" "$map.state"
}
trap 'save_states || rm -f "$map.new"' EXIT

# HAProxy looks names up only as it starts, so a gateway that got no address then needs a reload.
a_missing_name_resolves() {
	[ -f "$map.state" ] && awk '$5 == "-" { print $18 }' "$map.state" | sort -u | xargs -r getent hosts -- | grep -q .
}

for member; do
	# Only members' certificates have this name, so no other node on the host gets the token.
	url=${member%%://*}://controller.cellgate.internal
	address=${member#*://}
	# On standard input, the token stays out of the list of processes.
	echo "Authorization: Bearer $CELLGATE_ADMIN_TOKEN" |
		curl --silent --show-error --fail --max-time 3 --header @- --noproxy '*' --connect-to "::${address%/}" \
			--output "$map.new" "$url/v1/table.map" || continue
	cmp -s "$map.new" "$map" && ! a_missing_name_resolves && exit 3
	mv "$map.new" "$map"
	exit 0
done
exit 1
