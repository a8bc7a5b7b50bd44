# Bash completion for kestreld, kestrelctl and kestrel-lab, read from their own --help.

_kestrel_options() {
  "$@" --help 2>/dev/null | grep -oE -- '--[a-z][a-z0-9-]+' | sort -u
}

# What may follow the words so far, going by lines such as "  show received NEIGHBOR   Its routes".
_kestrelctl_words() {
  local typed="" connection=() i next
  for ((i = 1; i < COMP_CWORD; i++)); do
    case ${COMP_WORDS[i]} in
      -s | --socket | --patience)
        ((i + 1 < COMP_CWORD)) || return
        connection+=("${COMP_WORDS[@]:i++:2}")
        ;;
      --lose) typed="show neighbor " ;; # so a neighbor's name follows
      -*) ;;
      *) typed+="${COMP_WORDS[i]} " ;;
    esac
  done
  "$1" --help | sed -n '/^Commands:/,/^$/s/^  //p' | sed 's/  .*//' | while read -r usage; do
    [[ $usage == "$typed"* ]] || continue
    read -r next _ <<<"${usage#"$typed"}"
    case $next in
      *NEIGHBOR*) "$1" "${connection[@]}" --json show neighbors 2>/dev/null |
        grep -oP '"name": ?"\K[^"]+' ;;
      [a-z]*) echo "$next" ;;
    esac
  done
}

_kestrel() {
  local program=$1 current=$2 words=""
  case ${program##*/}:$COMP_CWORD:$current in
    kestrel-lab:1:*) words="generate run merge --help" ;;
    kestrel-lab:*:-*) words=$(_kestrel_options "$program" "${COMP_WORDS[1]}") ;;
    *:*:-*) words=$(_kestrel_options "$program") ;;
    kestrelctl:*) words=$(_kestrelctl_words "$program") ;;
  esac
  mapfile -t COMPREPLY < <(awk -v start="$current" -v RS='[ \n]' \
    '$0 != "" && substr($0, 1, length(start)) == start && !seen[$0]++' <<<"$words")
}

complete -o default -F _kestrel kestreld kestrelctl kestrel-lab
