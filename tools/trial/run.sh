#!/bin/bash
# run.sh "VIEWS" BENCH_OPTIONS...: one run of the bench in an instrumented checkout, and what its probes show.
here=$(dirname "$0"); export PROBE=${PROBE:-/dev/shm/probe}; rm -rf "$PROBE"; mkdir -p "$PROBE"
python3 "$here/sample.py" "$PROBE" &
if [ -n "$PERF" ]; then
  set -- "$@" --node-jvm=-XX:+PreserveFramePointer
  (
    until grep -qs '^Running at' "$PROBE/out"; do sleep 0.2; done; sleep "${PERF%,*}"
    pids=$(for f in "$PROBE"/p*; do p=${f##*/p}; grep -qsx driftwood-node /proc/$p/task/*/comm && echo $p; done)
    tids=$(for p in $pids; do grep -lx "${THREAD:-driftwood-node}" /proc/$p/task/*/comm | cut -d/ -f5; done | paste -sd,)
    perf record -q -k mono -e cpu-clock -F 2500 -g -t "$tids" -o "$PROBE/samples" -- sleep "${PERF#*,}"
    until grep -A99 '^Running at' "$PROBE/out" | grep -qs offered; do sleep 0.1; done
    for p in $pids; do /usr/lib/jvm/temurin-25-jdk-amd64/bin/jcmd $p Compiler.perfmap >/dev/null & done; wait
    perf script -i "$PROBE/samples" --ns -F pid,time,ip,sym >"$PROBE/stacks" 2>/dev/null
  ) &
fi
./driftwood bench --plain "${@:2}" >"$PROBE/out" 2>&1
touch "$PROBE/stop"; wait
grep -E -A1 '^all  ' "$PROBE/out" | grep -v '^--' | tail -n "${ROWS:-4}" | tr -s ' '
grep -E 'offered,' "$PROBE/out" | sed 's/.*offered,//; s/stored.live//; s/[0-9,]*.s won,//' | tr -s ' ' | tail -n 2
grep -o "missed=.*" "$PROBE/out" | tail -n 1
python3 "$here/look.py" "$PROBE" $1
