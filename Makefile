GO ?= go
LINT := $(GO) tool -modfile=tools/lint/go.mod golangci-lint
BUF := $(GO) tool -modfile=tools/generate/go.mod buf
RELEASE_PLATFORMS := linux/amd64 linux/arm64 darwin/arm64
RELEASE_DIRECTORY := dist

.PHONY: build test test-race test-upgrade simulate integration lint generate verify warm-caches release

# Builds bin/tessaly.
build:
	$(GO) build -o bin/tessaly ./cmd/tessaly

# Runs every test that needs only Go, including those on clusters of real processes. The tag testhooks adds what
# no release binary may have, and the last line tests that a build without it refuses that.
test:
	$(GO) test -tags testhooks -timeout 1h ./...
	$(GO) test -run TestReleaseBuild ./internal/vault

# The race detector multiplies CPU time, and in-process clusters that are starved for a second lose their leaders. So few
# packages run at once, and none beside ./tests: each of its nodes is a session, and Linux divides the CPUs among sessions.
# The freshness simulation has one goroutine, so a few seeds are enough here. Its mutants run in child processes without
# the detector, exactly as in `make test`.
test-race:
	TESSALY_SEED_COUNT=10 $(GO) test -race -tags testhooks -timeout 1h -p 4 -skip TestSimulationDetectsRemovedRules \
		$$($(GO) list ./... | grep -v '/tests$$')
	$(GO) test -race -tags testhooks -timeout 1h ./tests

# Simulates SEED_COUNT clusters, on all cores. `make simulate SEED=n` replays one with its logs and its history.
# FAULTS=kill,pause limits the faults.
SEED_COUNT ?= 10000
simulate:
	TESSALY_SEED=$(SEED) TESSALY_FIRST_SEED=$(FIRST_SEED) TESSALY_SEED_COUNT=$(SEED_COUNT) TESSALY_FAULTS=$(FAULTS) \
		$(GO) test -v -count=1 -timeout 0 -run '^TestSimulation$$' ./internal/devtools/simulation

# Upgrades a cluster under load from the commit RELEASE, one zone at a time. It needs that commit in the clone.
RELEASE := e4225d2
test-upgrade: build
	rm -rf bin/release && mkdir bin/release
	git archive --output bin/release/source.tar $(RELEASE)
	cd bin/release && tar -xf source.tar && $(GO) build -buildvcs=false -o ../tessaly-$(RELEASE) ./cmd/tessaly
	rm -r bin/release
	bin/tessaly verify --upgrade-from bin/tessaly-$(RELEASE) --duration 40s

# Runs the tests with the build tag `integration`, which need other programs.
INTEGRATION_FILES = $(shell grep -rl --include='*_test.go' '^//go:build.*integration' .)
integration:
	$(GO) test -tags integration -timeout 30m \
		-run "^($$(sed -n 's/^func \(Test[A-Za-z0-9_]*\)(t .*/\1/p' $(INTEGRATION_FILES) | paste -sd '|' -))$$" \
		$(sort $(dir $(INTEGRATION_FILES)))

lint:
	$(GO) vet -tags integration,fixture,simulation ./...
	$(LINT) run --allow-parallel-runners ./...

# Regenerates the protobuf code, the HTTP/JSON handlers and the OpenAPI file.
generate:
	$(BUF) generate
	$(BUF) generate --template buf.gen.http.yaml

# Fails if the lint rules are violated, or if go.mod or the generated code is out of date.
verify: lint generate
	$(BUF) lint
	$(GO) mod tidy -diff
	git diff --exit-code -- '*.pb.go' '*.pb.gw.go' api/openapi.swagger.json

# Compiles and analyzes what test-race, integration and verify need, without running a test or changing a file.
warm-caches:
	$(GO) test -race -tags testhooks -exec true ./...
	$(GO) test -tags integration -exec true $(sort $(dir $(INTEGRATION_FILES)))
	$(BUF) lint
	$(MAKE) lint

# Writes one archive per platform, with a static binary, docs/ and deploy/, and the archives' checksums.
release:
	mkdir -p "$(RELEASE_DIRECTORY)"
	rm -rf "$(RELEASE_DIRECTORY)"/tessaly-*
	set -e; for platform in $(RELEASE_PLATFORMS); do \
		name=tessaly-$${platform%/*}-$${platform#*/}; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} \
			$(GO) build -trimpath -ldflags=-s -o "$(RELEASE_DIRECTORY)/$$name/tessaly" ./cmd/tessaly; \
		cp -R $(wildcard README.md LICENSE) docs deploy api/openapi.swagger.json "$(RELEASE_DIRECTORY)/$$name"; \
		tar -czf "$(RELEASE_DIRECTORY)/$$name.tar.gz" -C "$(RELEASE_DIRECTORY)" $$name; \
		rm -r "$(RELEASE_DIRECTORY)/$$name"; \
	done
	cd "$(RELEASE_DIRECTORY)" && shasum -a 256 tessaly-*.tar.gz > SHA256SUMS
