# The front door; CMake does the building. Each target first installs the packages that it lacks.
#
#   make                 kestreld, kestrelctl, kestrel-lab and kestrel-lg, in build/bin/
#   make demo            start a small exchange, cut a member, and watch it heal
#   make check           the quick tests, built through ccache
#   make test            all the tests, or only some PARTS
#   make test-sanitized  the same under AddressSanitizer and UndefinedBehaviorSanitizer
#   make test-threads    the tests of threaded code under ThreadSanitizer
#   make test-vm         TCP-AO, VRFs, bonds and tunnels, on a newer kernel in QEMU
#   make fuzz            each parser under libFuzzer, for FUZZ_SECONDS (10)
#   make install         the programs, the systemd unit and the manual, in /usr/local
#   make package         the same as a Debian package, build/kestrel_*.deb
#   make lint            formatting, clang-tidy, flake8, mypy and shellcheck
#   make format          rewrite the C++ files in the project's format

BUILD ?= build
FUZZ_SECONDS ?= 10
# One job a core, but no more than memory allows: a compiler takes up to 2.5 GiB.
JOBS ?= $(shell awk -v cores=$$(nproc) '/MemAvailable/ { jobs = int($$2 / 2621440); \
          print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# Most system tests wait, so more of them run than there are cores.
PER_CORE ?= $(if $(filter %-sanitized,$(BUILD)),3 / 2,2)
WORKERS ?= $$(($(JOBS) * $(PER_CORE)))
ALL_PARTS := core history lab system heavy alone large
PARTS ?= $(ALL_PARTS)

NEED := packaging/dependencies/install
# Debian's interpreter, which is the one that sees Debian's modules.
PYTHON := /usr/bin/python3
CONFIGURE := cmake -B $(BUILD) -G Ninja --log-level=WARNING $(CMAKE_OPTIONS)
CTEST = ctest --test-dir $(BUILD) --parallel $(JOBS) --output-on-failure --no-tests=error
LAB_TESTS := lab_runs|bench_smoke|relay_.*
SYSTEM_TESTS = KESTREL_BUILD=$(abspath $(BUILD)) $(PYTHON) -m pytest --durations=10 tests/system
TIDY = xargs --max-procs=$(JOBS) --max-args=1 clang-tidy-22 --quiet
sources = $(wildcard $(shell git ls-files --cached --others --exclude-standard -- $(1) ':!journal'))

.PHONY: all demo install package check test $(ALL_PARTS:%=test-%) \
  test-programs test-sanitized test-programs-sanitized \
  test-threads test-programs-threads test-vm fuzzers fuzz lint format clean
.NOTPARALLEL:

all:
	@$(NEED) build
	@test -f $(BUILD)/build.ninja || $(CONFIGURE) -DKESTREL_TESTS=OFF
	cmake --build $(BUILD) --parallel $(JOBS) --target kestreld kestrelctl kestrel-lab kestrel-lg

demo: all
	$(BUILD)/bin/kestrel-lab run scenarios/demo

install: all
	cmake --install $(BUILD)

package: all
	@$(NEED) package
	cpack --config $(BUILD)/CPackConfig.cmake

test-programs:
	@$(NEED) build test
	@$(CONFIGURE) -DKESTREL_TESTS=ON
	cmake --build $(BUILD) --parallel $(JOBS)

test: $(PARTS:%=test-%)

test-core: test-programs
	$(CTEST) --exclude-regex '^(history|$(LAB_TESTS))$$'

test-history: test-programs
	$(CTEST) --tests-regex '^history$$'

test-lab: test-programs
	$(CTEST) --tests-regex '^($(LAB_TESTS))$$'

test-system: test-programs
	$(SYSTEM_TESTS) -m 'not heavy and not alone' --numprocesses $(WORKERS)

test-heavy: PER_CORE = 1 / 3
test-heavy: test-programs
	$(SYSTEM_TESTS) -m heavy --numprocesses $(WORKERS)

test-alone: test-programs
	$(SYSTEM_TESTS) -m 'alone and not large'

test-large: test-programs
	$(SYSTEM_TESTS) -m large

test-vm: all
	@$(NEED) test vm
	KESTREL_BUILD=$(abspath $(BUILD)) tests/system/vm/run.sh tests/system/vm tests/system/sessions/test_keys.py

check: CONFIGURE += -DCMAKE_CXX_COMPILER_LAUNCHER=ccache
check: test-programs
	$(CTEST) --exclude-regex '^(history|lab_runs)$$'
	$(SYSTEM_TESTS) -m 'not heavy and not alone' --numprocesses $(WORKERS) --quick

test-sanitized test-programs-sanitized: %-sanitized:
	$(MAKE) $* BUILD=$(BUILD)-sanitized CMAKE_OPTIONS='$(CMAKE_OPTIONS) -DKESTREL_SANITIZE=ON'

THREADED_PARTS := bfd daemon
THREADED_TESTS := $(wildcard $(patsubst %,tests/system/test_%*.py, \
  bfd confirmed_reload forwarding host_changes kernel lifecycle looking_glass plan reload route_server rpki starvation update_log \
  writer))
RACES := $(abspath $(BUILD)-threads/races)
# ThreadSanitizer cannot place its shadow memory where addresses are randomized widely.
# The daemon has no signal handlers, but a test uses one to stall a thread as its write returns.
WATCHED := TSAN_OPTIONS=log_path=$(RACES)/report:report_signal_unsafe=0 setarch --addr-no-randomize

test-programs-threads:
	@$(NEED) build test
	@cmake -B $(BUILD)-threads -G Ninja --log-level=WARNING $(CMAKE_OPTIONS) -DKESTREL_TESTS=ON \
	  -DKESTREL_SANITIZE_THREADS=ON
	cmake --build $(BUILD)-threads --parallel $(JOBS) --target kestreld kestrelctl kestrel-lg $(THREADED_PARTS:=_tests)

# Any report fails it, also one from a daemon that its test went on to kill.
test-threads: PER_CORE = 1
test-threads: test-programs-threads
	@rm -rf $(RACES) && mkdir $(RACES)
	$(foreach part,$(THREADED_PARTS),$(WATCHED) $(BUILD)-threads/tests/$(part)_tests --gtest_brief=1 &&) \
	  KESTREL_BUILD=$(abspath $(BUILD)-threads) $(WATCHED) $(PYTHON) -m pytest --numprocesses $(WORKERS) $(THREADED_TESTS); \
	  status=$$?; ! grep --recursive --no-filename '' $(RACES) && exit $$status

fuzzers:
	@$(NEED) build test lint
	@cmake -B $(BUILD)-fuzz -G Ninja --log-level=WARNING $(CMAKE_OPTIONS) -DKESTREL_SANITIZE=ON \
	  -DCMAKE_CXX_COMPILER=clang++-19 -DCMAKE_CXX_FLAGS=-fsanitize=fuzzer-no-link \
	  -DKESTREL_FUZZ=ON -DKESTREL_FUZZ_SECONDS=$(FUZZ_SECONDS)
	cmake --build $(BUILD)-fuzz --parallel $(JOBS) --target fuzzers

fuzz: fuzzers
	ctest --test-dir $(BUILD)-fuzz/tests/fuzz --parallel $(JOBS) --output-on-failure

lint:
	@$(NEED) build test lint
	@cmake -B $(BUILD)-lint -G Ninja --log-level=WARNING -DKESTREL_TESTS=ON -DCMAKE_UNITY_BUILD=OFF
	@clang-format-19 --dry-run --Werror $(call sources,'*.cpp' '*.hpp')
	@$(PYTHON) -m flake8 $(call sources,'*.py')
	@$(PYTHON) -m mypy $(call sources,'*.py')
	shellcheck --shell=bash --external-sources .ci/run $(NEED) packaging/man/render $(call sources,'*.sh' '*.bash' packaging/debian)
	@printf '%s\n' $(call sources,'*.cpp') | $(TIDY) -p $(BUILD)-lint

format:
	@$(NEED) lint
	@clang-format-19 -i $(call sources,'*.cpp' '*.hpp')

clean:
	rm -rf $(BUILD) $(BUILD)-sanitized $(BUILD)-threads $(BUILD)-fuzz $(BUILD)-lint
