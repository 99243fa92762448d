#!/bin/sh
# Takes the service through an upgrade, faults, a purge and a fresh install.
# It replaces /etc/peersample, so run it as root on a throwaway Debian machine with systemd.
# Usage: lifecycle.sh OLD.deb NEW.deb    OLD is a release that did not require a floor.
set -eu
old=$1 new=$2
[ ! -e /etc/peersample ] || { echo "peersample is installed here: use a throwaway machine" >&2 && exit 2; }

fail() {
	echo "FAIL: $*" >&2
	journalctl -u peersample -n 30 --no-pager >&2
	exit 1
}
pid() { systemctl show -P MainPID peersample; }
says() { peersample status --json 2>&1 | grep -q "$1"; }
await() {
	for _ in $(seq 120); do
		! "$@" || return 0
		sleep 1
	done
	fail "gave up waiting for: $*"
}
replaced() { [ "$(pid)" != "$1" ] && says "$id"; }
publish() { printf 'network = "trial"\nprivate = true\nmin-prefixes = %s\n' "$1" >/etc/peersample/network.toml; }

echo "== an upgrade without a floor leaves the old node running"
dpkg -i "$old"
printf 'network = "trial"\nlisten = "127.1.0.1:7946"\n' >>/etc/peersample/peersample.toml
cp /etc/peersample/peersample.toml /tmp/own.toml
systemctl enable --now peersample
id=$(peersample status --json | grep -o '"id": "[0-9a-f]*"')
was=$(pid)
dpkg -i "$new" </dev/null 2>/tmp/complaint
grep "min-prefixes is required" /tmp/complaint || fail "the upgrade did not name the floor"
cmp /tmp/own.toml /etc/peersample/peersample.toml
sleep 70 # the new unit's watchdog must not apply to it
[ "$(pid)" = "$was" ] || fail "the old node was stopped"

echo "== an upgrade with a floor restarts it, with its key"
echo "min-prefixes = 50" >>/etc/peersample/peersample.toml
dpkg -i "$new" </dev/null
replaced "$was" || fail "no new node"
says '"floor": 50' || fail "the floor was not read"

echo "== the network's file wins, and a bad one changes nothing"
publish 40
systemctl restart peersample
was=$(pid)
says '"floor": 40' || fail "the old floor stayed"
publish 30
systemctl reload peersample
await says '"floor": 30'
publish many
! systemctl reload peersample || fail "a bad file was accepted"
says '"floor": 30' || fail "a bad file changed the floor"
publish 30
sed -i s/trial/other/ /etc/peersample/network.toml
! systemctl reload peersample || fail "another network was accepted"
says "network has changed" || fail "the status hides the refusal"
publish 30
peersample check | grep "min-prefixes = 30" || fail "check did not read the service's files"

echo "== the watchdog spares a node that refuses"
sleep 70
[ "$(pid)" = "$was" ] || fail "the node was restarted"

for signal in TERM KILL STOP; do
	echo "== it comes back after SIG$signal"
	was=$(pid)
	kill -s "$signal" "$was"
	await replaced "$was"
done

echo "== it comes back after a removal and a new install"
dpkg --remove peersample
[ "$(pid)" = 0 ] || fail "the removal left it running"
dpkg -i "$new"
replaced 0 || fail "it stayed stopped"

echo "== only the group may use the API"
runuser -u nobody -- peersample status 2>&1 | grep "user and group" || fail "a stranger was let in"
runuser -u nobody -g peersample -- peersample status --json | grep "$id" || fail "the group was kept out"

echo "== a purge keeps only the key, and a fresh install serves"
dpkg --purge peersample
[ "$(pid)" = 0 ] || fail "the purge left it running"
[ ! -e /etc/peersample ] || fail "the purge left its settings"
dpkg -i "$new"
[ "$(pid)" = 0 ] || fail "it started with no network"
publish 8
systemctl enable --now peersample
says "$id" || fail "the key was lost"
for i in $(seq 2 11); do
	systemd-run --quiet peersample run --network-file /etc/peersample/network.toml \
		--listen "127.$i.0.1:7947" --seed 127.1.0.1:7946 --state "/tmp/node$i"
done
peersample status --wait --timeout 2m
peersample sample -n 8
echo "all steps passed"
