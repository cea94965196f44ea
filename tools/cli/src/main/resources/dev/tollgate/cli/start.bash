#!/usr/bin/env bash
# Runs the command of `run`, and writes down how it ended. JobShell has a shell read this, with the job's folder as $1.
# The caller may have exported any name, so those here have a prefix.
_tollgate_folder=$1 _tollgate_ending=-
unset FUNCNEST

_tollgate_free_descriptor() {
  local _tollgate_number=10
  while [ -e /dev/fd/$_tollgate_number ]; do _tollgate_number=$((_tollgate_number + 1)); done
  printf -v "$1" %s $_tollgate_number
}

_tollgate_read() {
  local _tollgate_word
  _tollgate_words=()
  while TMOUT='' LC_ALL=C IFS='' read -r -d '' _tollgate_word; do _tollgate_words+=("$_tollgate_word"); done
  return 0
}

# Bash sets, adds and drops variables of its own, and some are read-only. Only those go to env, whose arguments anyone can see.
_tollgate_find_repairs() {
  local -A _tollgate_passed=()
  local _tollgate_entry _tollgate_name
  _tollgate_read < <(/usr/bin/env -0)
  for _tollgate_entry in "${_tollgate_words[@]}"; do _tollgate_passed[=${_tollgate_entry%%=*}]=$_tollgate_entry; done
  _tollgate_read <"/proc/$BASHPID/environ"
  _tollgate_repairs=()
  for _tollgate_entry in "${_tollgate_words[@]}"; do
    _tollgate_name=${_tollgate_entry%%=*}
    if [[ $_tollgate_entry == ?*=* && ($_tollgate_name =~ ^(_|SHLVL)$ || ${_tollgate_passed[=$_tollgate_name]} != "$_tollgate_entry") ]]; then
      _tollgate_repairs+=("$_tollgate_entry")
    fi
    _tollgate_passed[=$_tollgate_name]=
  done
  for _tollgate_entry in "${_tollgate_passed[@]}"; do
    if [ -n "$_tollgate_entry" ]; then _tollgate_removals+=(-u "${_tollgate_entry%%=*}"); fi
  done
}

# A command can exit with 126 or 127 by itself too.
_tollgate_can_start() {
  local _tollgate_file _tollgate_line
  _tollgate_file=$(type -P -- "$1") && [ -f "$_tollgate_file" ] && [ -x "$_tollgate_file" ] || return 1
  TMOUT='' LC_ALL=C IFS='' read -r -n 256 _tollgate_line <"$_tollgate_file"
  [[ ! $_tollgate_line =~ ^#![[:blank:]]*([^[:blank:]]+) ]] || [ -x "${BASH_REMATCH[1]}" ]
}

# The shell's own words, such as "Killed", are not the command's, and a full pipe would hold it up.
_tollgate_free_descriptor _tollgate_errors
eval "exec $_tollgate_errors>&2" || _tollgate_errors=-
exec 2>/dev/null

# It marks itself before it reads its words. So once the folder is gone, a command is either marked or never starts.
ulimit -S -x "$2"
_tollgate_free_descriptor _tollgate_ending
eval "exec $_tollgate_ending<>\"\$_tollgate_folder/ending\"" || exit

_tollgate_removals=()
_tollgate_repairs=(${3:+"SHELLOPTS=$3"})
if [ -r /proc/self/environ ]; then _tollgate_find_repairs; fi
_tollgate_read <"$_tollgate_folder/variables" || exit
unset TOLLGATE_PLACEMENT TOLLGATE_MEMORY_GB
export "${_tollgate_words[@]}" TOLLGATE_PLACEMENT_FILE="$_tollgate_folder/placement.json" TOLLGATE_DOWN_FILE="$_tollgate_folder/down.txt"
export TOLLGATE_SPEED_FILE="$_tollgate_folder/speed.json"

_tollgate_read <"$_tollgate_folder/words" || exit
_tollgate_command=("${_tollgate_words[@]}")
# env would take such a name for a variable.
if [[ ${_tollgate_words[0]} == *=* || ${_tollgate_words[0]} == - ]]; then
  _tollgate_command=(/usr/bin/nice -n 0 -- "${_tollgate_words[@]}")
fi

_tollgate_become() {
  eval "exec $_tollgate_ending>&- 2>&$_tollgate_errors"
  [ "$_tollgate_errors" = - ] || eval "exec $_tollgate_errors>&-"
  exec /usr/bin/env "${_tollgate_removals[@]}" -- "${_tollgate_repairs[@]}" "${_tollgate_command[@]}"
}

# The command gets these signals itself, and its status is still wanted.
trap : HUP INT QUIT TERM
(_tollgate_become)
_tollgate_status=$?
_tollgate_ran=1
if [[ $_tollgate_status == 12[67] ]] && ! _tollgate_can_start "${_tollgate_words[0]}"; then _tollgate_ran=0; fi
printf '%03d %d' $_tollgate_status $_tollgate_ran >&"$_tollgate_ending"
