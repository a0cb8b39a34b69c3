#!/bin/sh
# Writes the cell-to-site table to MAP, from the first gateway that is ready.
# Exits with 0 if HAProxy needs a reload, 3 if MAP was current, and 1 if no gateway gave a table:
#
#   update-map.sh cells.map https://a.example:8000 https://b.example:8000 && systemctl reload haproxy
#
# It needs jq, CELLGATE_TOKEN, and for HTTPS the cluster's authority in CURL_CA_BUNDLE.
# Any token will do, so give it one of its own that reaches no account.
set -eu
map=${1:?usage: update-map.sh MAP GATEWAY_URL...}
shift
: "${CELLGATE_TOKEN:?}"

# The gateways' states are saved last, and at every run, so that they are fresh for any reload.
# The later columns would override CHECK_PORT and CLUSTER_CA.
save_states() {
	echo 'show servers state' | curl --silent --max-time 2 --unix-socket "$map.sock" telnet://haproxy | cut -d ' ' -f 1-20 >"$map.new" &&
		[ -s "$map.new" ] && mv "$map.new" "$map.state"
}
trap 'rm -f "$map.json"; save_states || rm -f "$map.new"' EXIT

# HAProxy looks names up only as it starts, so a gateway that got no address then needs a reload.
a_missing_name_resolves() {
	[ -f "$map.state" ] && awk '$5 == "-" { print $18 }' "$map.state" | sort -u | xargs -r getent hosts -- | grep -q .
}

# get PATH writes the answer of $gateway to MAP.json.
get() {
	address=${gateway#*://}
	# On standard input, the token stays out of the list of processes.
	# Only gateways' certificates have this name, so no other node on the host gets it.
	echo "Authorization: Bearer $CELLGATE_TOKEN" |
		curl --silent --show-error --fail --max-time 3 --header @- --noproxy '*' --connect-to "::${address%/}" \
			--output "$map.json" "${gateway%%://*}://gateway.cellgate.internal$1"
}

lines='(.cells[] | select(.home != "") | "\(.cell) \(.home)"), (.regions[]? | "\(.name):first \(.first)", "\(.name):cells \(.cells)")'

for gateway; do
	# A gateway that is cut off has an old table, and is not ready.
	get /readyz && get /v1/cells && jq --raw-output "$lines" "$map.json" >"$map.new" || continue
	cmp -s "$map.new" "$map" && ! a_missing_name_resolves && exit 3
	mv "$map.new" "$map"
	exit 0
done
exit 1
