#!/bin/sh
# Installs or upgrades Cellgate from an unpacked release. It starts nothing, and
# leaves the configuration and the data alone.
set -eu
cd "$(dirname "$0")"
[ -f cellgate ] || { echo "install.sh: run this from an unpacked release; scripts/release makes one" >&2; exit 2; }
[ "$(id -u)" = 0 ] || { echo "install.sh: run this as root" >&2; exit 2; }

id cellgate >/dev/null 2>&1 || useradd --system --user-group --home-dir /var/lib/cellgate --shell /usr/sbin/nologin cellgate
install -d -o root -g cellgate -m 750 /etc/cellgate /etc/cellgate/certs
install -d -o cellgate -g cellgate -m 700 /var/lib/cellgate
install -D -m 755 cellgate /usr/local/bin/cellgate
install -D -m 755 check-mount.sh /usr/local/lib/cellgate/check-mount.sh
install -D -m 644 -t /etc/systemd/system systemd/*.service
rm -rf /usr/local/share/doc/cellgate
mkdir -p /usr/local/share/doc/cellgate
cp -R README.md CHANGELOG.md docs examples journal spec scripts /usr/local/share/doc/cellgate
if [ -d /run/systemd/system ]; then systemctl daemon-reload; fi
/usr/local/bin/cellgate version
