#!/bin/sh
# A mesh of two versions. Called as kestreld is: mixed_daemon.sh --config FILE
# Of every four routers, one always runs $RELEASED, and one starts as that and finds $KESTRELD at
# its path when it is upgraded. The others run $KESTRELD.
set -eu
program=${2%.toml}.kestreld
case $(($(basename "$2" .toml) % 4)) in
  0) exec "$RELEASED" "$@" ;;
  1) ;;
  *) exec "$KESTRELD" "$@" ;;
esac
ln -sf "$RELEASED" "$program"
(sleep 20 && ln -sf "$KESTRELD" "$program") &
exec "$program" "$@"
