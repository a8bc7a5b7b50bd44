#!/bin/bash
# Copies the manual for installing: manual.sh OUTPUT_FOLDER
# The source tree is not installed, so a link into it becomes the name of its file.
set -euo pipefail
output=$1
cd "$(dirname "$0")/.."

mkdir -p "$output"
cp -r docs "$output"  # with its plots
# shellcheck disable=SC2016  # the backquotes are Markdown
for page in README.md CHANGELOG.md docs/*.md; do
  sed -Ez 's/\]\(LICENSE\)/](copyright)/g
    s,\[([^][]+)\]\((\.\./)?((bench|journal|packaging|scenarios|src|tests|tools)\b[^)#]*)[^)]*\),\1 (`\3` in the source),g' \
    "$page" >"$output/$page"
done
