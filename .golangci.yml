version: "2"
run:
  build-tags: [failpoints]
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - intrange
    - makezero
    - misspell
    - nilerr
    - nolintlint
    - predeclared
    - revive
    - sloglint
    - testifylint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # A layer imports only the layers below it, and no role imports another. docs/internals/architecture.md describes them.
        util:
          list-mode: lax
          files: ["**/internal/util/**", "!$test", "!**/*test/*.go"]
          deny: &internal
            - pkg: github.com/cellshift/cellshift/internal/
              desc: a layer imports only the layers below it
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
        pg:
          list-mode: lax
          files: ["**/internal/pg/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
        tenancy:
          list-mode: lax
          files: ["**/internal/tenancy/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
        schema:
          list-mode: lax
          files: ["**/internal/schema/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
        cell:
          list-mode: lax
          files: ["**/internal/cell/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
            - github.com/cellshift/cellshift/internal/cell/
        feature:
          list-mode: lax
          files: ["**/internal/feature/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
            - github.com/cellshift/cellshift/internal/cell/
            - github.com/cellshift/cellshift/internal/feature
        data:
          list-mode: lax
          files: ["**/internal/data/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
            - github.com/cellshift/cellshift/internal/cell/
            - github.com/cellshift/cellshift/internal/feature
            - github.com/cellshift/cellshift/internal/data
        preflight:
          list-mode: lax
          files: ["**/internal/preflight/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
            - github.com/cellshift/cellshift/internal/cell/
            - github.com/cellshift/cellshift/internal/feature
            - github.com/cellshift/cellshift/internal/data
            - github.com/cellshift/cellshift/internal/preflight
        controller:
          list-mode: lax
          files: ["**/internal/controller/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/apiclient
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
            - github.com/cellshift/cellshift/internal/cell/
            - github.com/cellshift/cellshift/internal/feature
            - github.com/cellshift/cellshift/internal/data
            - github.com/cellshift/cellshift/internal/preflight
            - github.com/cellshift/cellshift/internal/controller
        mover:
          list-mode: lax
          files: ["**/internal/mover/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/apiclient
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
            - github.com/cellshift/cellshift/internal/cell/
            - github.com/cellshift/cellshift/internal/feature
            - github.com/cellshift/cellshift/internal/data
            - github.com/cellshift/cellshift/internal/preflight
            - github.com/cellshift/cellshift/internal/mover
        router:
          list-mode: lax
          files: ["**/internal/router/**", "!$test", "!**/*test/*.go"]
          deny: *internal
          allow:
            - github.com/cellshift/cellshift/internal/domain
            - github.com/cellshift/cellshift/internal/apiclient
            - github.com/cellshift/cellshift/internal/util
            - github.com/cellshift/cellshift/internal/pg
            - github.com/cellshift/cellshift/internal/tenancy
            - github.com/cellshift/cellshift/internal/schema
            - github.com/cellshift/cellshift/internal/cell/
            - github.com/cellshift/cellshift/internal/router
        jobs:
          list-mode: lax
          files: ["**/internal/{mover,preflight,data}/**", "**/internal/cell/{changelog,throttle}/**", "!$test"]
          deny:
            - pkg: golang.org/x/sync/errgroup
              desc: use internal/util/errgroup, so that a panic fails only its job
    errcheck:
      # A failed write to the terminal has nowhere to be reported.
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
    testifylint:
      # Cleanup functions use assert, so that they continue after a failure.
      disable: [require-error]
    nolintlint:
      require-explanation: true
      require-specific: true
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
