GO ?= go
LINT := $(GO) tool -modfile=tools/lint/go.mod golangci-lint
BUF := $(GO) tool -modfile=tools/generate/go.mod buf
RELEASE_PLATFORMS := linux/amd64 linux/arm64 darwin/arm64
RELEASE_DIRECTORY := dist

.PHONY: build test test-long test-long-packages test-long-processes test-race test-race-packages test-race-processes
.PHONY: test-upgrade simulate integration lint node-modules typecheck generate verify warm-caches release image

# Builds bin/tessaly.
build:
	$(GO) build -o bin/tessaly ./cmd/tessaly

# In-process clusters that are starved for a second lose their leaders. So no package runs beside ./tests: each of its nodes
# is a session, and Linux divides the CPUs among sessions. The tag testhooks adds what no release binary may have.
# `make lint` runs vet.
GO_TEST := $(GO) test -vet=off -tags testhooks -timeout 2h
PACKAGES = $$($(GO) list -tags testhooks ./... | grep -v '/tests$$')

# Runs the tests of every package, and the short suite on clusters of real processes. The first line tests
# that a build without testhooks refuses them.
test:
	$(GO) test -run TestReleaseBuild ./internal/vault/setup
	$(GO_TEST) -short $(PACKAGES)
	$(GO_TEST) -short ./tests

# Runs in full every package in which -short skips a test.
test-long: test-long-packages test-long-processes

test-long-packages:
	$(GO_TEST) $(filter-out ./tests/,$(sort $(dir $(shell grep -rlF --include='*_test.go' 'testing.Short()' .))))

test-long-processes:
	$(GO_TEST) ./tests

test-race: test-race-packages test-race-processes

# The race detector multiplies CPU time, so few packages run at once. The freshness simulation has one goroutine, so a few
# seeds are enough here. Its mutants run in child processes without the detector, exactly as in `make test-long`.
test-race-packages:
	TESSALY_SEED_COUNT=10 $(GO_TEST) -race -p 4 -skip TestSimulationDetectsRemovedRules $(PACKAGES)

test-race-processes:
	$(GO_TEST) -race ./tests

# Simulates SEED_COUNT clusters, on all cores. `make simulate SEED=n` replays one with its logs and its history.
# FAULTS=kill,pause limits the faults.
SEED_COUNT ?= 10000
simulate:
	TESSALY_SEED=$(SEED) TESSALY_FIRST_SEED=$(FIRST_SEED) TESSALY_SEED_COUNT=$(SEED_COUNT) TESSALY_FAULTS=$(FAULTS) \
		$(GO) test -v -count=1 -timeout 0 -run '^TestSimulation$$' ./internal/devtools/simulation

# Upgrades a cluster under load from the commit RELEASE, one zone at a time. It needs that commit in the clone.
RELEASE := 61c3ceb4
test-upgrade: build
	rm -rf bin/release && mkdir bin/release
	git archive --output bin/release/source.tar $(RELEASE)
	cd bin/release && tar -xf source.tar && $(GO) build -buildvcs=false -o ../tessaly-$(RELEASE) ./cmd/tessaly
	rm -r bin/release
	bin/tessaly verify --upgrade-from bin/tessaly-$(RELEASE) --duration 40s

# Runs the tests with the build tag `integration`, which need other programs.
INTEGRATION_FILES = $(shell grep -rl --include='*_test.go' '^//go:build.*integration' .)
integration: node-modules
	$(GO) test -tags integration -timeout 30m \
		-run "^($$(sed -n 's/^func \(Test[A-Za-z0-9_]*\)(t .*/\1/p' $(INTEGRATION_FILES) | paste -sd '|' -))$$" \
		$(filter-out ./tests/helm/,$(sort $(dir $(INTEGRATION_FILES))))
	$(GO) test -tags integration -timeout 30m -count=1 ./tests/helm

node-modules:
	npm install --silent --no-package-lock --prefix tools/typescript

lint:
	$(GO) vet -tags integration,fixture,simulation ./...
	$(LINT) run --allow-parallel-runners ./...

# Checks the types of the Python and JavaScript programs. It needs mypy and npm.
typecheck: node-modules
	tools/typescript/node_modules/.bin/tsc --strict --allowJs --checkJs --noEmit --skipLibCheck --module nodenext \
		--typeRoots tools/typescript/node_modules/@types --types node $$(git ls-files 'deploy/*.mjs')
	tools/typescript/node_modules/.bin/tsc --strict --allowJs --checkJs --noEmit --module nodenext --target es2023 --lib es2023,dom,dom.iterable \
		$$(git ls-files 'internal/*.mjs')
	mypy --strict --cache-dir /dev/null $$(git ls-files '*.py')

# Regenerates the protobuf code, the HTTP/JSON handlers and the OpenAPI file.
generate:
	$(BUF) generate
	$(BUF) generate --template buf.gen.http.yaml

# Fails if the lint rules are violated, or if go.mod or the generated code is out of date.
verify: lint generate
	$(BUF) lint
	$(GO) mod tidy -diff
	git diff --exit-code -- '*.pb.go' '*.pb.gw.go' api/openapi.swagger.json

# Compiles the tests and the protobuf compiler, without running a test or changing a file.
warm-caches:
	$(BUF) --version
	$(GO_TEST) -exec true ./... >/dev/null
	$(GO_TEST) -race -exec true ./... >/dev/null

# Writes one archive per platform, with a static binary, docs/ and deploy/, and the archives' checksums.
release:
	mkdir -p "$(RELEASE_DIRECTORY)"
	rm -rf "$(RELEASE_DIRECTORY)"/tessaly-*
	set -e; for platform in $(RELEASE_PLATFORMS); do \
		name=tessaly-$${platform%/*}-$${platform#*/}; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} \
			$(GO) build -trimpath -ldflags=-s -o "$(RELEASE_DIRECTORY)/$$name/tessaly" ./cmd/tessaly; \
		cp -R $(wildcard README.md CHANGELOG.md LICENSE) docs deploy api/openapi.swagger.json "$(RELEASE_DIRECTORY)/$$name"; \
		tar -czf "$(RELEASE_DIRECTORY)/$$name.tar.gz" -C "$(RELEASE_DIRECTORY)" $$name; \
		rm -r "$(RELEASE_DIRECTORY)/$$name"; \
	done
	cd "$(RELEASE_DIRECTORY)" && shasum -a 256 tessaly-*.tar.gz > SHA256SUMS

# Writes the container image, and prints its digest.
IMAGE_TAG := tessaly:latest
IMAGE_ARCHITECTURE := amd64
image:
	tools/image/build.sh "$(RELEASE_DIRECTORY)/image.tar" $(IMAGE_TAG) $(IMAGE_ARCHITECTURE)
