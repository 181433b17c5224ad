VERSION ?= $(shell git describe --tags --match 'v*' --dirty 2>/dev/null || echo 0.5.0-dev)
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
# Their tests only compute, so they yield the processors to the tests that run in real time.
SIMULATED_PACKAGES = ./internal/migration/protocol ./internal/raft/core ./spec ./test/simulation
EXTENDED_TEST = go test -tags extended -timeout 2h
list_other_packages = $(filter-out $(shell go list -tags extended $(SIMULATED_PACKAGES)),$(shell go list -tags extended $(1)))
# A package for every eight cores, because each starts several clusters or writes gigabytes.
PACKAGE_JOBS = $(shell echo $$(( ($$(nproc) + 7) / 8 )))

.PHONY: build test check test-units test-clusters test-simulations test-race test-benchmarks test-known-bugs lint dist clean

build:
	$(GO_BUILD) -o bin/slotkv ./cmd/slotkv

test:
	go test ./...

# All of CI. It needs the programs that .ci/run installs, and its targets may run in parallel.
check: test-clusters test-simulations test-units test-race lint test-benchmarks
	$(MAKE) test-known-bugs

test-units:
	$(EXTENDED_TEST) -p $(PACKAGE_JOBS) $(call list_other_packages,./cmd/... ./internal/...)

test-clusters: test/clients/node/node_modules
	$(EXTENDED_TEST) -p $(PACKAGE_JOBS) $(call list_other_packages,./examples/... ./test/...)

# The default run has fewer schedules, which must cover the same events.
test-simulations:
	nice go test ./internal/migration/protocol ./internal/raft/core
	nice $(EXTENDED_TEST) $(SIMULATED_PACKAGES)

# The packages whose goroutines share state.
test-race:
	go test -race -timeout 2h -p $(PACKAGE_JOBS) $(addprefix ./internal/,$(addsuffix /...,rpc storage raft/raftlog raft/replica shard server migration/driver controller node redis/topology tools/peerproxy))

# One iteration of each benchmark shows that it still works. -short leaves out the largest clusters.
test-benchmarks:
	go test -p 1 -short -run '^$$' -bench . -benchtime 1x $(sort $(dir $(shell grep -rl --include='*_test.go' '^func Benchmark' .)))

# Expected failures. They overload nodes, so check starts them after its other targets have ended.
test-known-bugs: test/clients/node/node_modules
	go test -tags knownbugs -timeout 1h -count 1 -v -parallel $$((($$(nproc) + 1) / 2)) ./test/knownbugs

test/clients/node/node_modules: test/clients/node/package-lock.json
	cd test/clients/node && npm ci --no-audit --no-fund

lint: test/clients/node/node_modules
	! git ls-files '*.go' | xargs gofmt -l | grep .
	go mod tidy -diff
	nice go vet ./...
	nice $(GOLANGCI_LINT) run
	shellcheck .ci/run
	cd test/clients/python && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check && $(PYTHON) -m mypy --cache-dir /dev/null .
	cd test/knownbugs/testdata && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check
	git ls-files '*.php' | xargs -n 1 php -l
	git ls-files '*.cjs' | xargs -n 1 node --check
	cd test/clients/node && npm run lint

dist:
	rm -rf $(DIST)/$(RELEASE)
	mkdir -p $(DIST)/$(RELEASE)/completions
	$(GO_BUILD_STATIC) -o $(DIST)/$(RELEASE)/slotkv ./cmd/slotkv
	for shell in bash zsh fish; do go run ./cmd/slotkv completion $$shell > $(DIST)/$(RELEASE)/completions/slotkv.$$shell; done
	cp -r README.md CHANGELOG.md LICENSE docs examples packaging spec $(DIST)/$(RELEASE)
	rm $(DIST)/$(RELEASE)/examples/*/*_test.go
	cp go.mod go.sum $(DIST)/$(RELEASE)/examples
	tar -C $(DIST) -czf $(DIST)/$(RELEASE).tar.gz $(RELEASE)
	rm -r $(DIST)/$(RELEASE)

clean:
	rm -rf bin dist
