#!/bin/sh
# A faulty router: $KESTRELD, but it keeps the prefixes that it was first started with, through
# every reload and restart. Called as kestreld is: forgetful_daemon.sh --config FILE
set -eu
config=$2
prefixes=$(dirname "$config")/$(sed -n 's/^originate_file = "\(.*\)"/\1/p' "$config")
[ -e "$config.kept" ] || cp "$prefixes" "$config.kept"
sed "s|^originate_file = .*|originate_file = \"$config.kept\"|" "$config" > "$config.faulty"
exec "$KESTRELD" --config "$config.faulty"
