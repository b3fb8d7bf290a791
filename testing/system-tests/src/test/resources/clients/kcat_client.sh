#!/usr/bin/env bash
# Drives kcat. ClientProgram.java describes the arguments, the input and the output.
set -euo pipefail
command=$1
declare -A options
# -E: a lost connection is not fatal.
kcat=(kcat -E -q)
for argument in "${@:2}"; do
  name=${argument%%=*}
  options[$name]=${argument#*=}
  [[ $name != *.* ]] || kcat+=(-X "$argument")
done
consumer_arguments=(-u -c "${options[count]:-}" -f '%p %o %T %k %s\n' -X check.crcs=true)

case $command in
  produce)
    # kcat cannot set timestamps.
    exec "${kcat[@]}" -P -t "${options[topic]}" -K ' ' -z "${options[codec]}" -X enable.idempotence=true \
      < <(sed -u 's/^[0-9]* //')
    ;;
  consume)
    offset=${options[timestamp]:+s@${options[timestamp]}}
    exec "${kcat[@]}" "${consumer_arguments[@]}" -C -t "${options[topic]}" -o "${offset:-beginning}"
    ;;
  group)
    exec "${kcat[@]}" "${consumer_arguments[@]}" -X auto.offset.reset=earliest -G "${options[group]}" "${options[topic]}"
    ;;
esac
