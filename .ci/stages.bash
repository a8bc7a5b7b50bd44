# Runs commands side by side, each on cores that no other has. Sourced by .ci/run.

log=build/ci.log
rm -rf build/ci
mkdir -p build/ci
: >"$log"
failures=0
read -ra free < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
readonly machine=${#free[@]}
declare -A cores_of=() start_of=()
# Stages report here, because `wait -n` overlooks a job that ended while bash ran something else.
mkfifo build/ci/ended
exec 3<>build/ci/ended

# Waits for any stage to end, and prints its output in one piece.
reap() {
  local name outcome cores
  read -r -u 3 name outcome
  [[ $outcome == passed ]] || ((++failures))
  IFS=, read -ra cores <<<"${cores_of[$name]}"
  free+=("${cores[@]}")
  unset "cores_of[$name]"
  local start=${start_of[$name]}
  { cat "build/ci/$name.log"
    echo "== $outcome: $name, in $((SECONDS - start)) s from second $start, on ${#cores[@]} cores"
  } | tee --append "$log"
}

# stage NAME CORES COMMAND...: starts it as soon as that many cores, or all that there are, are free.
stage() {
  local name=$1 wanted=$(($2 < machine ? $2 : machine))
  shift 2
  while ((${#free[@]} < wanted)); do reap; done
  cores_of[$name]=$(IFS=,; echo "${free[*]:0:wanted}")
  start_of[$name]=$SECONDS
  free=("${free[@]:wanted}")
  {
    TIMEFORMAT="== $name used %P%% of a core" outcome=passed
    # A background job would ignore these signals, and some tests send them.
    time env --default-signal=INT,QUIT taskset --cpu-list "${cores_of[$name]}" "$@" 3>&- || outcome=FAILED
    echo "$name $outcome" >&3
  } &>"build/ci/$name.log" &
}

# after NAME...: the stages below start only once these have ended.
after() {
  local name
  for name; do
    while [[ -v cores_of[$name] ]]; do reap; done
  done
}

after_all() { after "${!cores_of[@]}"; }
