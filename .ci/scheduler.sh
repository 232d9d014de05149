# shellcheck shell=bash
# Runs jobs side by side within the machine's cores, each with a log in $LOG_DIRECTORY. Needs Bash 5.1.

CORE_COUNT=$(nproc)
JOB_NAMES=()
declare -A JOB_CORE_COUNTS JOB_DEPENDENCIES JOB_COMMANDS JOB_START_TIMES JOB_DURATIONS
# Only selected jobs have a state: pending, running, passed, failed, or skipped after a dependency's failure.
declare -A JOB_STATES=()
declare -A RUNNING_JOBS_BY_PID=()
FREE_CORE_COUNT=$CORE_COUNT

# Usage: define_job NAME CORE_COUNT 'DEPENDENCY...' COMMAND...
# Dependencies must be defined earlier. Of the jobs that can start, the one that was defined first does.
define_job() {
  JOB_NAMES+=("$1")
  JOB_CORE_COUNTS[$1]=$(($2 < CORE_COUNT ? $2 : CORE_COUNT))
  JOB_DEPENDENCIES[$1]=$3
  JOB_COMMANDS[$1]=$(printf '%q ' "${@:4}")
}

# Selects the jobs whose names match the glob pattern $1, and their dependencies.
select_jobs() {
  local name dependency match_count=0
  for name in "${JOB_NAMES[@]}"; do
    # shellcheck disable=SC2053
    [[ $name == $1 ]] || continue
    ((++match_count))
    JOB_STATES[$name]=pending
    for dependency in ${JOB_DEPENDENCIES[$name]}; do select_jobs "$dependency"; done
  done
  if ((match_count == 0)); then
    echo "error: no job matches '$1'; the jobs are: ${JOB_NAMES[*]}" >&2
    exit 2
  fi
}

log_event() {
  printf '==> [%4d s] %s\n' "$SECONDS" "$*"
}

start_job() {
  local name=$1
  log_event "$name started"
  # Job control gives the job its own process group, and keeps it from inheriting an ignored SIGINT.
  set -m
  (
    set +m
    eval "${JOB_COMMANDS[$name]}"
  ) </dev/null >"$LOG_DIRECTORY/$name.log" 2>&1 &
  set +m
  RUNNING_JOBS_BY_PID[$!]=$name
  JOB_STATES[$name]=running
  JOB_START_TIMES[$name]=$SECONDS
  FREE_CORE_COUNT=$((FREE_CORE_COUNT - JOB_CORE_COUNTS[$name]))
}

start_ready_jobs() {
  local name dependency is_ready
  for name in "${JOB_NAMES[@]}"; do
    [[ ${JOB_STATES[$name]:-} == pending ]] || continue
    is_ready=$((JOB_CORE_COUNTS[$name] <= FREE_CORE_COUNT))
    for dependency in ${JOB_DEPENDENCIES[$name]}; do
      case ${JOB_STATES[$dependency]} in
      pending | running) is_ready=0 ;;
      failed | skipped) is_ready=0 JOB_STATES[$name]=skipped ;;
      esac
    done
    ((!is_ready)) || start_job "$name"
  done
}

# Records the result of the job with the process $1, which has exited or is about to, and prints its log.
finish_job() {
  local name=${RUNNING_JOBS_BY_PID[$1]} state=passed
  wait "$1" || state=failed
  unset "RUNNING_JOBS_BY_PID[$1]"
  JOB_STATES[$name]=$state
  JOB_DURATIONS[$name]=$((SECONDS - JOB_START_TIMES[$name]))
  FREE_CORE_COUNT=$((FREE_CORE_COUNT + JOB_CORE_COUNTS[$name]))
  cat "$LOG_DIRECTORY/$name.log"
  log_event "$name $state after ${JOB_DURATIONS[$name]} s"
}

# Prints the end of each failed job's log and a table of all selected jobs. Fails unless all have passed.
print_summary() {
  local name unsuccessful_jobs=()
  for name in "${JOB_NAMES[@]}"; do
    [[ ${JOB_STATES[$name]:-} == failed ]] || continue
    log_event "end of $LOG_DIRECTORY/$name.log"
    tail -n 60 "$LOG_DIRECTORY/$name.log"
  done
  printf '\n%-24s %-8s %8s %11s\n' job result start_s duration_s
  for name in "${JOB_NAMES[@]}"; do
    [[ -v JOB_STATES[$name] ]] || continue
    printf '%-24s %-8s %8s %11s\n' "$name" "${JOB_STATES[$name]}" "${JOB_START_TIMES[$name]:--}" "${JOB_DURATIONS[$name]:--}"
    [[ ${JOB_STATES[$name]} == passed ]] || unsuccessful_jobs+=("$name")
  done
  if ((${#unsuccessful_jobs[@]} > 0)); then
    log_event "these jobs did not pass: ${unsuccessful_jobs[*]}"
    return 1
  fi
  log_event "all ${#JOB_STATES[@]} jobs passed"
}

abort_jobs() {
  local pid
  for pid in "${!RUNNING_JOBS_BY_PID[@]}"; do kill -TERM -- "-$pid" || true; done
  for pid in "${!RUNNING_JOBS_BY_PID[@]}"; do finish_job "$pid"; done
  print_summary
  exit 1
}

# Runs the jobs that match the glob patterns $@. Must not be called in a condition, which would disable `set -e` in jobs.
run_jobs() {
  local pattern pid
  for pattern; do select_jobs "$pattern"; done
  mkdir -p "$LOG_DIRECTORY"
  trap abort_jobs INT TERM HUP
  start_ready_jobs
  while ((${#RUNNING_JOBS_BY_PID[@]} > 0)); do
    # `wait -n` can miss a job that exits while the shell runs another command.
    sleep 0.2
    for pid in "${!RUNNING_JOBS_BY_PID[@]}"; do
      kill -0 "$pid" 2>/dev/null || finish_job "$pid"
    done
    start_ready_jobs
  done
  print_summary
}
