VERSION ?= $(shell git describe --tags --match 'v*' --dirty 2>/dev/null || echo 0.7.0-dev)
DIST ?= dist
PLATFORM = $(shell go env GOOS)-$(shell go env GOARCH)
RELEASE = slotkv-$(VERSION)-$(PLATFORM)
VERSION_FLAG = -X github.com/slotkv/slotkv/internal/base/buildinfo.Version=$(VERSION)
GO_BUILD = go build -trimpath -ldflags '$(VERSION_FLAG)'
# A release needs no shared library. It keeps cgo, which holds the block cache outside the Go heap.
GO_BUILD_STATIC = go build -trimpath -tags netgo,osusergo -ldflags '$(VERSION_FLAG) -linkmode external -extldflags -static'
GOLANGCI_LINT = go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
# An interpreter that has redis-py, ruff and mypy.
export PYTHON ?= python3
SHELL = bash
export TIMEFORMAT = $@: %0R s, with %0U s of user and %0S s of system CPU time
divide_cores = $(shell echo $$(( ($$(nproc) + $(1) - 1) / $(1) )))
CORES = $(shell awk -F '[:,]' '/^Cpus_allowed_list/ { for (i = 2; i <= NF; i++) { n = split($$i, r, "-"); for (c = r[1] + 0; c <= r[n] + 0; c++) print c } }' /proc/self/status)
# run_on_cores runs the target $(3) on the cores from $(1)/16 to $(2)/16 of the affinity mask.
run_on_cores = time taskset -c $$(echo $(CORES) | cut -d ' ' -f $$(($$(nproc) * $(1) / 16 + 1))-$$(($$(nproc) * $(2) / 16)) | tr ' ' ,) $(MAKE) $(3)
EXTENDED_TEST = go test -tags extended -timeout 2h
# Load cannot fail these commands, so they yield the processors to the tests that run in real time.
LOW_PRIORITY = nice -n 19
MODEL_PACKAGES = ./internal/migration/protocol ./internal/raft/core ./spec
SIMULATED_CLUSTER_PACKAGES = ./test/archive ./test/control ./test/migration ./test/operations ./test/recovery
# list_extended_packages returns the other packages below $(1) that the tag changes. The target test covers the rest.
list_extended_packages = $(filter-out $(MODEL_PACKAGES) $(SIMULATED_CLUSTER_PACKAGES) ./test/simulation, \
	$(sort $(patsubst %/,./%,$(dir $(shell git grep -lE 'go:build.*extended|testutil/extended' -- '$(1)/*.go')))))
EXPECTED_FAILURES = '^(TestKnownBugsFailAsExpected|TestLibraryFaultsShowOnValkey)$$'
KNOWN_BUG_TEST = go test -tags knownbugs -timeout 1h -count 1 -parallel $(call divide_cores,2) ./test/knownbugs
# The directories below internal whose goroutines share state.
RACE_DIRECTORIES = server raft/replica storage shard shardclient router rpc raft/raftlog migration/driver migration/staging controller node \
	redis/topology tools/peerproxy

.PHONY: build test check check-release check-deterministic check-races check-processes pinned-deterministic pinned-races pinned-processes \
	lint dist clean test-default test-units test-race test-benchmarks test-clusters test-real-time test-client-timeouts test-regressions \
	test-known-bugs test-simulated-clusters test-simulation test-mutants test-models

build:
	$(GO_BUILD) -o bin/slotkv ./cmd/slotkv

test:
	go test ./...

# All of CI. It needs the programs that .ci/run installs. It skips the mutants of the files that have not changed since .ci/mutants-checked.
# With 16 cores or more, its three groups run side by side on disjoint cores.
check: export SLOTKV_MUTANTS_SINCE = $(shell cat .ci/mutants-checked)
check: test/clients/node/node_modules
	if (($$(nproc) >= 16)); then $(MAKE) --jobs=3 pinned-deterministic pinned-races pinned-processes; \
	else $(MAKE) --jobs=1 check-deterministic check-races check-processes; fi

pinned-deterministic:
	+$(call run_on_cores,0,9,--jobs=4 check-deterministic)

pinned-races:
	+$(call run_on_cores,9,12,--jobs=1 check-races)

pinned-processes:
	+$(call run_on_cores,12,16,--jobs=1 check-processes)

check-deterministic: test-default test-models test-mutants test-simulation test-simulated-clusters lint

check-races: test-race test-real-time

check-processes: test-clusters test-client-timeouts test-regressions

# What check leaves out. It runs before each release, and its commit then goes into .ci/mutants-checked.
check-release:
	$(MAKE) --jobs=2 test-mutants test-models
	$(MAKE) --jobs=1 test-simulated-clusters test-clusters test-benchmarks test-known-bugs

test-default:
	time GOFLAGS='-p=$(call divide_cores,4) -timeout=45m' $(MAKE) test
	$(MAKE) test-units

test-units:
	time $(EXTENDED_TEST) -p $(call divide_cores,6) -parallel 8 $(call list_extended_packages,internal)

test-race:
	time go test -race -timeout 45m -p $(call divide_cores,2) -parallel 4 $(addsuffix /...,$(wildcard $(RACE_DIRECTORIES:%=./internal/%)))

test-clusters: test/clients/node/node_modules
	cd clients/goredis && go test ./...
	time $(EXTENDED_TEST) -p $(call divide_cores,3) -parallel 3 $(call list_extended_packages,test)

# At the router's default timeout and the shortest safe one of clients. It accepts no error, so it follows the other tests that run in real time.
test-client-timeouts: test/clients/node/node_modules
	time $(EXTENDED_TEST) -count 1 -run TestStockClientsSeeNoFaultThroughARouter ./test/clients -router-timeout 1.8s -client-timeout 2s

# The limits bound the disk space, because a test may write gigabytes.
test-simulated-clusters:
	time $(LOW_PRIORITY) $(EXTENDED_TEST) -p 2 -parallel 6 $(SIMULATED_CLUSTER_PACKAGES)

# Simulated tests that show more with direct I/O or with several threads.
test-real-time:
	time $(EXTENDED_TEST) -parallel 4 -run 'Damage|Corrupt' ./test/migration ./test/recovery -real-time
	time $(EXTENDED_TEST) -parallel 8 -run RandomFaultsUnderLoad ./internal/raft/replica -real-time
	time $(EXTENDED_TEST) ./test/commands ./test/sortedset -real-time

test-simulation:
	time $(LOW_PRIORITY) $(EXTENDED_TEST) -skip '^TestMutants$$' ./test/simulation

test-mutants:
	time $(LOW_PRIORITY) $(EXTENDED_TEST) -run '^TestMutants$$' -parallel $(call divide_cores,3) ./test/simulation

test-models:
	time $(LOW_PRIORITY) $(EXTENDED_TEST) $(MODEL_PACKAGES)

# One iteration of each benchmark shows that it still works. -short leaves out the largest clusters.
test-benchmarks:
	time go test -p 1 -short -run '^$$' -bench . -benchtime 1x $(sort $(dir $(shell grep -rl --include='*_test.go' '^func Benchmark' .)))

# The scripts of bugs that have been fixed.
test-regressions: test/clients/node/node_modules
	time $(KNOWN_BUG_TEST) -skip $(EXPECTED_FAILURES)

# The filter leaves the failed and skipped tests at the end of the output.
test-known-bugs: test/clients/node/node_modules
	set -o pipefail; time $(KNOWN_BUG_TEST) -v -run $(EXPECTED_FAILURES) | grep -v -e '^    --- PASS' -e '^=== RUN' -e '^=== PAUSE'

test/clients/node/node_modules: test/clients/node/package-lock.json
	cd test/clients/node && npm ci --no-audit --no-fund

lint: test/clients/node/node_modules
	! git ls-files '*.go' | xargs gofmt -l | grep .
	go mod tidy -diff
	$(LOW_PRIORITY) go vet ./...
	time $(LOW_PRIORITY) $(GOLANGCI_LINT) run
	cd test/clients/frameworks/go && $(LOW_PRIORITY) $(GOLANGCI_LINT) run
	shellcheck .ci/run
	for module in clients/goredis test/clients/packages/go; do (cd $$module && go mod tidy -diff && $(LOW_PRIORITY) $(GOLANGCI_LINT) run) || exit; done
	cd clients/redis-py && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check && $(PYTHON) -m mypy --cache-dir /dev/null .
	test/clients/node/node_modules/.bin/eslint --config test/clients/node/eslint.config.js clients/ioredis test/clients/packages
	cd test/clients/python && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check && $(PYTHON) -m mypy --cache-dir /dev/null .
	cd test/knownbugs/testdata && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check
	cd test/fullsize && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check && $(PYTHON) -m mypy --cache-dir /dev/null .
	cd test/scale && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check && $(PYTHON) -m mypy --cache-dir /dev/null .
	git ls-files '*.php' | xargs -n 1 php -l
	git ls-files '*.cjs' | xargs -n 1 node --check
	cd test/clients/node && npm run lint
	cd test/clients && node/node_modules/.bin/eslint --config node/eslint.config.js frameworks/node

dist:
	rm -rf $(DIST)/$(RELEASE)
	mkdir -p $(DIST)/$(RELEASE)/completions
	$(GO_BUILD_STATIC) -o $(DIST)/$(RELEASE)/slotkv ./cmd/slotkv
	for shell in bash zsh fish; do go run ./cmd/slotkv completion $$shell > $(DIST)/$(RELEASE)/completions/slotkv.$$shell; done
	cp -r README.md CHANGELOG.md LICENSE clients docs examples packaging spec $(DIST)/$(RELEASE)
	rm $(DIST)/$(RELEASE)/examples/*/*_test.go
	cp go.mod go.sum $(DIST)/$(RELEASE)/examples
	tar -C $(DIST) -czf $(DIST)/$(RELEASE).tar.gz $(RELEASE)
	rm -r $(DIST)/$(RELEASE)

clean:
	rm -rf bin dist
