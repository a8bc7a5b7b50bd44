#!/bin/sh
# Usage: anycast-check.sh PREFIX COMMAND...
# Announces PREFIX while COMMAND succeeds. If this script dies or hangs, the lease ends the route.

prefix=$1
shift
control() { kestrelctl --socket "${KESTREL_SOCKET:-/run/kestrel/kestrel.sock}" "$@" >/dev/null; }

while :; do
  if "$@" >/dev/null; then
    control announce "$prefix" --lease 5
  else
    control withdraw "$prefix"
  fi
  sleep 1
done
