version: "2"

run:
  build-tags: [integration, testhooks]
  timeout: 10m

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - sloglint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        gateway:
          files: ["**/internal/gateway/**"]
          deny:
            - &store {pkg: github.com/tessaly/registry/internal/store, desc: "gateway, store and vault communicate only through nodepb"}
            - &vault {pkg: github.com/tessaly/registry/internal/vault, desc: "gateway, store and vault communicate only through nodepb"}
        store:
          files: ["**/internal/store/**"]
          deny:
            - &gateway {pkg: github.com/tessaly/registry/internal/gateway, desc: "gateway, store and vault communicate only through nodepb"}
            - *vault
        vault:
          files: ["**/internal/vault/**"]
          deny: [*gateway, *store]
        base:
          files: ["**/internal/base/**"]
          list-mode: lax
          allow: [github.com/tessaly/registry/internal/base]
          deny:
            - {pkg: github.com/tessaly/registry, desc: base packages know nothing of the product}
        production:
          files: ["**/client/**", "**/internal/**", "!**/internal/{cli,devtools}/**", "!**/*test/**", "!$test"]
          deny:
            - {pkg: github.com/tessaly/registry/internal/devtools, desc: only commands and tests use the development tools}
        core:
          files:
            - "**/internal/core/{registry,validity,freshness,logentry,token}/**"
            - "!$test"
          deny:
            - {pkg: os, desc: core packages perform no I/O}
            - {pkg: net, desc: core packages perform no I/O}
            - {pkg: syscall, desc: core packages perform no I/O}
            - {pkg: github.com/tessaly/registry/internal/base/clock, desc: core packages receive the time as a parameter}
            - *gateway
            - *store
            - *vault
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)$
          msg: core packages receive the time as a parameter
    gocritic:
      disabled-checks: [ifElseChain]
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-keys-type
        - name: error-return
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck, disableChecksOnMethods, disableChecksOnConstants]
        - name: indent-error-flow
        - name: package-comments
        - name: receiver-naming
        - name: superfluous-else
        - name: unreachable-code
        - name: var-naming
          arguments: [[], [], [{skipPackageNameChecks: true}]]
  exclusions:
    generated: strict
    rules:
      # The clock is forbidden only in the production code of the core packages.
      - linters: [forbidigo]
        path-except: ^internal/core/(registry|validity|freshness|logentry|token)/
      - linters: [forbidigo]
        path: _test\.go$
      # A deferred Close releases a resource whose writes were already checked by Sync or Flush.
      - linters: [errcheck]
        source: ^\s*defer .*\.Close\(\)$

formatters:
  enable: [gofmt, goimports]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
