GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := bin/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint

# The packages and the additional flags of `make test`. RACE=1 enables the race detector.
PACKAGES ?= ./...
TEST_FLAGS ?=
RACE ?=
# The number of cutovers and the seed of `make test-faults`.
CUTOVERS ?= 500
SEED ?= 1
# The scripts of `make test-bugs`, as a pattern of `go test -run`: DIRECTORY or DIRECTORY/NAME.
SCRIPTS ?=
CORE_COUNT := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# The packages at a time, and the tests at a time in each. Go's default for both is the number of cores, with which logins time out.
TEST_JOBS ?= $(shell expr $(CORE_COUNT) / 10 + 2)
TEST_BINARY = $(CURDIR)/.cache/cellshift$(if $(RACE),-race)
TEST = CELLSHIFT_TEST_BINARY="$${CELLSHIFT_TEST_BINARY:-$(TEST_BINARY)}" go test -count=1 -tags=failpoints $(if $(RACE),-race)
TEST_PACKAGES = $(or $(shell go list $(PACKAGES)),$(error PACKAGES=$(PACKAGES) matches no package))
SUITE_PREFIX := $(shell go list -m)/test/
UNIT_PACKAGES = $(filter-out $(SUITE_PREFIX)%,$(TEST_PACKAGES))
# test/manyrouters runs alone, because its 200 routers need four times the cores that a cluster's slot stands for.
EXCLUSIVE_PACKAGES = $(filter $(SUITE_PREFIX)manyrouters,$(TEST_PACKAGES))
# These tests wait for a cluster slot, so their packages can start together.
CLUSTER_PACKAGES = $(filter-out $(UNIT_PACKAGES) $(EXCLUSIVE_PACKAGES),$(TEST_PACKAGES))
TIMED_TEST = $(TEST) -timeout=15m -parallel $(shell expr $(CORE_COUNT) / 3 \| 1) $(TEST_FLAGS)

.PHONY: build dist demo test-binary test test-bugs test-time-limits test-faults lint generate postgres clean help

build: ## Build ./cellshift
	CGO_ENABLED=0 go build -o cellshift ./cmd/cellshift

dist: ## Build release archives in dist/
	scripts/dist.sh

demo: build postgres ## Move a tenant under load on a temporary cluster, and check the promises
	./cellshift demo

test-binary:
	go build -buildvcs=false -tags=failpoints $(if $(RACE),-race) -o "$(TEST_BINARY)" ./cmd/cellshift

# Results are not cached, because they depend on PostgreSQL and on the binary.
test: postgres test-binary ## Run all tests but those of test-bugs
	@status=0; \
	$(if $(UNIT_PACKAGES),$(TEST) -timeout=80m -p $(TEST_JOBS) -parallel $(TEST_JOBS) $(UNIT_PACKAGES) $(TEST_FLAGS) || status=1;) \
	$(if $(CLUSTER_PACKAGES),$(TEST) -timeout=80m -p $(CORE_COUNT) -parallel $$(($(CORE_COUNT) / 2 + 1)) $(CLUSTER_PACKAGES) $(TEST_FLAGS) || status=1;) \
	$(if $(EXCLUSIVE_PACKAGES),$(TEST) -timeout=80m -p 1 $(EXCLUSIVE_PACKAGES) $(TEST_FLAGS) || status=1;) \
	exit $$status

test-bugs: postgres test-binary ## Run the scripts that reproduce open and fixed bugs
	$(TEST) -timeout=0 ./test/bugs -run 'TestScripts/$(SCRIPTS)' -scripts $(TEST_FLAGS)

# One package runs at a time, because the measured times must not include waits for the CPU.
test-time-limits: postgres test-binary ## Assert the promised waits, recovery times and WAL budget; needs an idle machine
	status=0; \
	$(TIMED_TEST) ./test/faults -run 'TestFaultAtEachCutoverStep|TestTenantIsServedWithoutAQuorum|TestSourceStaysWithinTheWALBudget' -time-limits || status=1; \
	$(TIMED_TEST) ./test/promises -run 'TestPromisesHoldWhile(Movers|Routers)|TestWriteIsRefused' -time-limits || status=1; \
	$(TIMED_TEST) ./test/manyrouters -time-limits || status=1; \
	$(TIMED_TEST) ./test/fieldfailures -run TestRandomTransfersAndFaultsLoseNoRow -transfers 30s || status=1; \
	exit $$status

test-faults: postgres ## Run the long fault tests
	go test -count=1 -timeout=0 -v ./test/faults -long -cutovers=$(CUTOVERS) -seed=$(SEED) $(TEST_FLAGS)

lint: $(GOLANGCI_LINT) ## Run gofmt, golangci-lint and go vet
	@status=0; \
	unformatted=$$(gofmt -l $$(git ls-files '*.go')) && test -z "$$unformatted" || { echo "Run gofmt on: $$unformatted"; status=1; }; \
	$(GOLANGCI_LINT) run ./... || status=1; \
	go vet ./... || status=1; \
	exit $$status

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

generate: ## Regenerate api/ from the .proto files; needs buf
	buf generate

postgres: ## Find PostgreSQL 15 to 18, or install it
	@directory=$$(scripts/install-postgres) && echo "Using PostgreSQL in $$directory"

clean: ## Delete build output
	rm -rf cellshift bin dist .cache

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "%-17s %s\n", $$1, $$2 }' Makefile
