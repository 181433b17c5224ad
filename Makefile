VERSION ?= $(shell git describe --tags --match 'v*' --dirty 2>/dev/null || echo 0.2.0-dev)
DIST ?= dist
PLATFORM = $(shell go env GOOS)-$(shell go env GOARCH)
RELEASE = slotkv-$(VERSION)-$(PLATFORM)
GO_BUILD = go build -trimpath -ldflags '-X github.com/slotkv/slotkv/internal/base/buildinfo.Version=$(VERSION)'
GOLANGCI_LINT = go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
# An interpreter that has redis-py, ruff and mypy.
export PYTHON ?= python3
# The packages to which the build tag `extended` adds tests.
EXTENDED_PACKAGES = $(sort $(dir $(shell grep -rlx --include='*_test.go' '//go:build extended' .)))

# Most packages start clusters. A leader that other packages deprive of CPU or disk for 500 ms hands
# over, which tests without injected faults do not expect.
GO_TEST = go test -p 2

.PHONY: build test test-race test-extended test-benchmarks lint dist clean

build:
	$(GO_BUILD) -o bin/slotkv ./cmd/slotkv

test:
	$(GO_TEST) ./...

# The packages whose goroutines share state.
test-race:
	$(GO_TEST) -race -timeout 40m $(addprefix ./internal/,$(addsuffix /...,rpc storage raft shard server migration/driver controller node redis/topology tools/peerproxy))

# test-extended and lint need the programs that .ci/run installs.
test-extended:
	$(GO_TEST) -tags extended -timeout 40m $(EXTENDED_PACKAGES)

# One iteration of each benchmark shows that it still works. -short leaves out the largest clusters.
test-benchmarks:
	$(GO_TEST) -short -run '^$$' -bench . -benchtime 1x $(sort $(dir $(shell grep -rl --include='*_test.go' '^func Benchmark' .)))

lint:
	! git ls-files '*.go' | xargs gofmt -l | grep .
	go mod tidy -diff
	go vet ./...
	$(GOLANGCI_LINT) run
	shellcheck .ci/run
	cd test/clients/python && $(PYTHON) -m ruff check --no-cache && $(PYTHON) -m ruff format --no-cache --check && $(PYTHON) -m mypy --cache-dir /dev/null .
	php -l test/clients/php/transactions.php
	cd test/clients/node && npm ci --no-audit --no-fund && npm run lint

dist:
	rm -rf $(DIST)/$(RELEASE)
	mkdir -p $(DIST)/$(RELEASE)/completions
	$(GO_BUILD) -o $(DIST)/$(RELEASE)/slotkv ./cmd/slotkv
	for shell in bash zsh fish; do go run ./cmd/slotkv completion $$shell > $(DIST)/$(RELEASE)/completions/slotkv.$$shell; done
	cp -r README.md CHANGELOG.md LICENSE docs packaging $(DIST)/$(RELEASE)
	tar -C $(DIST) -czf $(DIST)/$(RELEASE).tar.gz $(RELEASE)
	rm -r $(DIST)/$(RELEASE)

clean:
	rm -rf bin dist
