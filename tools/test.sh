# shellcheck shell=bash
# `./driftwood test`, which reads this file. CONTRIBUTING.md describes it, and journal/quick-tests.md has the measurements.
#
# Maven does not start a module's tests until those of every module below it have ended. So:
# 1. One build compiles and checks everything, and installs the jars in a repository of their own.
# 2. Each part of the suite is then a Maven run of its own, against those jars, with a log in target/test-logs.
# 3. On a large machine all parts run at once. Those in virtual time yield the cores to those in real time, and those that
#    judge time have a quarter of the cores to themselves. On a small machine the parts run one after another.

logs=$root/target/test-logs
jars=$root/.driftwood/test-repository

MIN_CORES_SIDE_BY_SIDE=16
GIB_FOR_EACH_CORE=2
IN_VIRTUAL_TIME='simulator core raft build'
# Those that tests run. One that is missing here is built by the first test that needs it.
RELEASES='6d3f2db9 d0293a16 c0f53b60 8f28e373 f0ce0b3e 1c855ed'

# The cores that there is memory to keep busy. The JVM is asked, since it knows a container's limits.
usable_cores() {
  "$JAVA_HOME/bin/java" -Xlog:gc+init -version 2>&1 | awk -v each=$GIB_FOR_EACH_CORE '
    / CPUs: / { cores = $(NF - 1) }
    / Memory: / { fed = int(($NF ~ /G$/ ? $NF + 0 : $NF / 1024) / each) }
    END { print (fed < 1 ? 1 : fed < cores ? fed : cores) }'
}

# Sets own_cores to the last quarter of this process's cores, and shared_cores to the others.
divide_cores() {
  local all
  all=$(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
  own_cores=$(tail -n $((cores / 4)) <<<"$all" | paste -sd, -)
  shared_cores=$(head -n -$((cores / 4)) <<<"$all" | paste -sd, -)
}

# How many tests of a kind run at once, given the cores that each is to have.
one_for_every() { echo $((cores > $1 ? cores / $1 : 1)); }

# part NAME COMMAND... starts a part of the suite. When it ends, its closing lines are printed, or its errors.
part() {
  (
    # A shell's background jobs would otherwise ignore Ctrl-C.
    trap - INT
    log=$logs/$1.log verdict=passed began=$SECONDS
    trap 'touch "${log%.log}.ended"' EXIT
    # As a job, since a shell goes on after an error in a command that is a condition.
    (trap - INT && "${@:2}") >"$log" 2>&1 </dev/null &
    wait $! && touch "$logs/$1.passed" || verdict=FAILED
    lines=$(awk '
      /^\[INFO\] Running / { unfinished[$NF] = 1 }
      /Tests run: .* -- in / { delete unfinished[$NF] }
      /^\[INFO\] Results:/, /Tests run: [0-9]+, Fail/ { if (NF > 1) print; next }
      /^\[ERROR\] ./
      END { for (class in unfinished) print "Never ended: " class }' "$log")
    printf '\n== %s %s in %d s (%s)\n%s\n' "$1" $verdict $((SECONDS - began)) "${log#"$root"/}" "${lines:-$(tail -n 20 "$log")}"
  ) &
  $side_by_side || wait
}

# on CORES NICENESS COMMAND... runs a command whose every Maven has those cores, or any if none are given.
on() {
  local launcher=(nice -n "$2")
  [ -z "$1" ] || launcher+=(taskset -c "$1")
  "${@:3}" ${options[@]+"${options[@]}"}
}

# test_module MODULE OPTION... runs tests that have been compiled.
test_module() {
  # This Maven only waits for its forks, so its own code is not worth optimizing.
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" maven_apart "$jars" --no-transfer-progress -pl "$1" surefire:test "${@:2}"
}

# each_module OPTION... starts a part for each module that has no parts of its own.
each_module() {
  local module niceness heap_mib jvm
  for module in $(sed -n 's|.*<module>\(.*\)</module>|\1|p' "$root/pom.xml" | grep -vxE 'embedded|system-tests|tools/outside'); do
    case " $IN_VIRTUAL_TIME " in *" $module "*) niceness=10 ;; *) niceness=0 ;; esac
    # Left to itself, each of these JVMs soon fills a quarter of the machine's memory with garbage.
    heap_mib=$((cores > 16 ? 192 * cores : 3072))
    jvm=-Xmx${heap_mib}m
    # A seed takes a fifth less processor time in a whole heap of huge pages. Only Linux knows that option.
    [ "$module" != simulator ] ||
      jvm="-Xms$((2 * heap_mib))m -Xmx$((2 * heap_mib))m -XX:+IgnoreUnrecognizedVMOptions -XX:+UseTransparentHugePages"
    part "$module" on "$shared_cores" $niceness test_module "$module" \
      -Djunit.jupiter.execution.parallel.config.dynamic.factor=0.5 "-Dtest.jvmOptions=$jvm" "$@"
  done
}

# Runs that share a module must not share Surefire's scratch directory.
in_system_tests() { part "$1" on "$2" 0 test_module system-tests "-DtempDir=surefire-$1" "${@:3}"; }

# with_own_clusters NAME CORES AT_ONCE OPTION...
with_own_clusters() {
  in_system_tests "$1" "$2" -Djunit.jupiter.execution.parallel.config.strategy=fixed \
    "-Djunit.jupiter.execution.parallel.config.fixed."{parallelism,max-pool-size}"=$3" "${@:4}"
}

compile_for_tests() {
  rm -rf "$jars/io/driftwood"
  maven_apart "$jars" --no-transfer-progress -T 1C -DskipTests install "$@" ${options[@]+"${options[@]}"}
}

# Builds the earlier releases where ReleaseJars keeps them, on the cores that compiling leaves idle. If one fails, its tests say why.
build_releases() {
  local commit releases=$root/.driftwood/releases draft
  mkdir -p "$releases"
  for commit in $RELEASES; do
    (
      trap - INT
      if [ ! -d "$releases/$commit" ]; then
        draft=$(mktemp -d "$releases/unpacking.XXXXXX")
        git -C "$root" archive "$commit" | tar -xC "$draft" || { rm -r "$draft" && exit; }
        mv "$draft" "$releases/$commit"
      fi
      MAVEN_OPTS="-XX:TieredStopAtLevel=1 ${MAVEN_OPTS:-}" ${shared_cores:+taskset -c "$shared_cores"} \
        nice -n 10 "$releases/$commit/driftwood" --version
    ) >/dev/null 2>&1 </dev/null &
  done
}

# The ordinary build leaves out the comparisons with other systems, so they are compiled and checked here.
peers() {
  maven_apart "$jars" --no-transfer-progress -pl bench -Ppeers -Doutput=target/peers-test test '-Dtest=**/peers/*Test' "$@"
}

# The package is tested as a user has it: built, and installed outside the checkout. Maven's options mean nothing here.
python_package() {
  local installed
  export PATH=$root/.driftwood/python-tools/bin:$PATH PYTHONDONTWRITEBYTECODE=1
  python3 -c 'import mypy, pytest, setuptools' 2>/dev/null && command -v ruff >/dev/null ||
    fail "this needs Python 3.11 with its tools: pip install setuptools ruff mypy pytest"
  cd "$root/python"
  ruff check --no-cache . ../deploy/test ../tools/outside
  ruff format --no-cache --check . ../deploy/test ../tools/outside
  python3 -m mypy --cache-dir=/dev/null
  (cd ../tools/outside && python3 -m mypy --cache-dir=/dev/null && python3 test_judge.py)
  installed=$(mktemp -d)
  # shellcheck disable=SC2064
  trap "rm -rf '$installed'" EXIT
  mkdir "$installed/source" && cp -R README.md pyproject.toml src "$installed/source"
  python3 -m pip install -q --root-user-action=ignore --no-index --no-build-isolation --target "$installed/lib" "$installed/source"
  DRIFTWOOD_COMMAND=$root/driftwood PYTHONPATH=$installed/lib \
    ${launcher[@]+"${launcher[@]}"} python3 -m pytest -q -p no:cacheprovider --basetemp="$installed/tests"
}

whole_suite() {
  if $side_by_side && command -v taskset >/dev/null; then divide_cores; fi
  ! $side_by_side || build_releases
  compile_for_tests || fail "the build failed."
  each_module
  in_system_tests system-tests "$shared_cores" -DexcludedGroups=timed,own-cluster "-DforkCount=$(one_for_every 8)"
  with_own_clusters own-clusters "$shared_cores" "$(one_for_every 4)" -Dgroups=own-cluster -DexcludedGroups=timed,releases
  part example on "$shared_cores" 0 test_example
  part python on "$shared_cores" 0 python_package
  part peers on "$shared_cores" 0 peers
  # These two take turns on the cores that are set apart. Many embedded tests judge deadlines too, though only to the second.
  in_system_tests timed "$own_cores" -Dgroups=timed -Djunit.jupiter.execution.parallel.enabled=false
  ! $side_by_side || wait $!
  part embedded on "$own_cores" 0 test_module embedded "-DforkCount=$(one_for_every 6)"
  # These start many clusters, so they take the place of whichever such part ends first.
  local freed=$own_cores
  until [ -e "$logs/embedded.ended" ] || [ -e "$logs/own-clusters.ended" ]; do sleep 1; done
  [ -e "$logs/embedded.ended" ] || freed=$shared_cores
  with_own_clusters releases "$freed" "$(one_for_every 8)" -Dgroups=releases
}

quick_tier() {
  # Into a directory of its own, or the next whole run would find these classes up to date and never check them.
  options+=(-Dquick -Doutput=target/quick)
  compile_for_tests -q || fail "the build failed."
  each_module -DexcludedGroups=slow
  part embedded on "" 0 test_module embedded -Dtest=EmbeddedClusterTest
  in_system_tests rules "" -Dtest=ArchitectureTest,StyleTest,KnownIssuesTest,ManualTest,ResultsTest,GoldenBytesTest
}

run_tests() {
  local tier=whole_suite options failed=() log cores side_by_side=false own_cores='' shared_cores=''
  case " $*" in *" -pl"* | *" --projects"* | *" -Dtest="*)
    [ "$1" != --quick ] || fail "--quick chooses the tests itself, so it can't be given with -pl or -Dtest."
    maven --no-transfer-progress verify "$@"
    return
    ;;
  esac
  if [ "${1:-}" = --quick ]; then tier=quick_tier && shift; fi
  if [ "${1:-}" = --python ]; then (python_package); return; fi
  options=("$@")
  cores=$(usable_cores)
  [ "$cores" -lt $MIN_CORES_SIDE_BY_SIDE ] || side_by_side=true
  rm -rf "$logs" "$root"/*/target/{,quick/}surefire-reports
  mkdir -p "$logs"
  $tier
  wait
  for log in "$logs"/*.log; do [ -e "${log%.log}.passed" ] || failed+=("$(basename "$log" .log)"); done
  echo
  [ ${#failed[@]} = 0 ] || fail "these parts FAILED: ${failed[*]}. Their logs are in target/test-logs."
  echo "Every part passed, in $SECONDS s."
}
