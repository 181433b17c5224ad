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
EXTENDED_TEST = go test -tags extended -timeout 2h
# Load cannot fail these commands, so they yield the processors to the tests that run in real time.
LOW_PRIORITY = nice -n 19
MODEL_PACKAGES = ./internal/migration/protocol ./internal/raft/core ./spec
SIMULATED_CLUSTER_PACKAGES = ./test/archive ./test/control ./test/migration ./test/operations ./test/recovery
list_other_packages = $(filter-out $(shell go list -tags extended $(MODEL_PACKAGES) $(SIMULATED_CLUSTER_PACKAGES) ./test/simulation), \
	$(shell go list -tags extended $(1)))
# The directories below internal whose goroutines share state.
RACE_DIRECTORIES = server raft/replica storage shard shardclient router rpc raft/raftlog migration/driver migration/staging controller node \
	redis/topology tools/peerproxy

.PHONY: build test check check-real-time check-packages lint dist clean test-units test-race test-benchmarks test-clusters \
	test-real-time test-client-timeouts test-known-bugs test-simulated-clusters test-simulation test-mutants test-models

build:
	$(GO_BUILD) -o bin/slotkv ./cmd/slotkv

test:
	go test ./...

# All of CI. It needs the programs that .ci/run installs. With --jobs, at most two stages run in real time at once.
check: check-real-time test-mutants lint test-models test-simulation test-simulated-clusters

check-real-time: test-clusters check-packages
	$(MAKE) test-client-timeouts
	$(MAKE) test-known-bugs

check-packages:
	$(MAKE) --jobs=1 test-units test-race test-real-time test-benchmarks

test-units:
	time $(EXTENDED_TEST) -p $(call divide_cores,6) -parallel 8 $(call list_other_packages,./cmd/... ./internal/...)

test-race:
	time go test -race -timeout 45m -p $(call divide_cores,8) -parallel 8 $(addsuffix /...,$(wildcard $(RACE_DIRECTORIES:%=./internal/%)))

test-clusters: test/clients/node/node_modules
	time $(EXTENDED_TEST) -p $(call divide_cores,8) -parallel 4 $(call list_other_packages,./examples/... ./test/...)

# At the router's default timeout and the shortest safe one of clients. It accepts no error, so it follows the other tests that run in real time.
test-client-timeouts: test/clients/node/node_modules
	time $(EXTENDED_TEST) -count 1 -run TestStockClientsSeeNoFaultThroughARouter ./test/clients -router-timeout 1.8s -client-timeout 2s

# The limits bound the disk space, because a test may write gigabytes.
test-simulated-clusters:
	time $(EXTENDED_TEST) -p 2 -parallel 6 $(SIMULATED_CLUSTER_PACKAGES)

# Simulated tests that show more with direct I/O or with several threads.
test-real-time:
	time $(EXTENDED_TEST) -parallel 4 -run 'Damage|Corrupt' ./test/migration ./test/recovery -real-time
	time $(EXTENDED_TEST) -parallel 8 -run RandomFaultsUnderLoad ./internal/raft/replica -real-time
	time $(EXTENDED_TEST) ./test/commands ./test/sortedset -real-time

test-simulation:
	time $(LOW_PRIORITY) $(EXTENDED_TEST) -skip '^TestMutants$$' ./test/simulation

test-mutants:
	time $(LOW_PRIORITY) $(EXTENDED_TEST) -run '^TestMutants$$' -parallel $(call divide_cores,3) ./test/simulation

# The default run has fewer schedules, which must cover the same events.
test-models:
	time $(LOW_PRIORITY) go test ./internal/migration/protocol ./internal/raft/core
	time $(LOW_PRIORITY) $(EXTENDED_TEST) $(MODEL_PACKAGES)

# One iteration of each benchmark shows that it still works. -short leaves out the largest clusters.
test-benchmarks:
	time go test -p 1 -short -run '^$$' -bench . -benchtime 1x $(sort $(dir $(shell grep -rl --include='*_test.go' '^func Benchmark' .)))

# Expected failures. They overload nodes, so they start after the other tests that run in real time.
# The filter leaves the failed and skipped tests at the end of the output.
test-known-bugs: test/clients/node/node_modules
	set -o pipefail; time go test -tags knownbugs -timeout 1h -count 1 -v -parallel $$((($$(nproc) + 1) / 2)) ./test/knownbugs \
		| grep -v -e '^    --- PASS' -e '^=== RUN' -e '^=== PAUSE'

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
