# docs/monitoring.md says what to do about each alert. alerts_test.yaml tests the rules.
groups:
  - name: tessaly-cluster
    rules:
      - alert: TessalyNodeDown
        expr: up{job=~"tessaly|tessaly-vault"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer scrapes.
      - alert: TessalyNodeUnhealthy
        expr: tessaly_node_problems > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The node has a problem that `tessaly cluster status` describes.
      - alert: TessalyPeerUnreachable
        # A node that is down explains one unreachable peer, and has its own alert.
        expr: tessaly_unreachable_peers > scalar(count(up{job="tessaly"} == 0) or vector(0))
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: The node cannot reach a peer that is running.
      - alert: TessalyQuorumLost
        expr: tessaly_raft_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The store has replicas without a leader, so it or their shards have no quorum.
      - alert: TessalyDiskUnverified
        expr: tessaly_raft_unverified_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The store cannot rule out an older disk. Start the voter that it waits for, or run 'tessaly cluster trust-disk'.
      - alert: TessalyGatewayNotFresh
        expr: tessaly_gateway_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The gateway cannot prove the freshness of every shard.
      - alert: TessalyChecksRefused
        expr: |
          sum by (instance) (rate(tessaly_gateway_checks_total{result="unavailable"}[2m]))
            > 0.01 * sum by (instance) (rate(tessaly_gateway_checks_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: The gateway refuses over 1% of its checks.
      - alert: TessalyWritesRefused
        expr: >-
          sum by (instance) (rate(tessaly_store_write_refusals_total{priority=~"revocation|write"}[2m])) > 0
          or sum by (instance) (rate(tessaly_gateway_refused_requests_total{class=~"shard_backlog|batches"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Writes are refused because a store commits them more slowly than they arrive.
      - alert: TessalyGatewayOverloaded
        expr: sum by (instance, class) (rate(tessaly_gateway_refused_requests_total{class=~"revocations|writes|reads|checks"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The gateway refuses requests of this class as overloaded.
      - alert: TessalyIndexNearLimit
        expr: tessaly_gateway_index_limit_ratio >= 0.75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A shard nears its part of gateway.index_memory_limit, and refuses new records from its largest writers.
      - alert: TessalyStoreDiskFilling
        expr: predict_linear(tessaly_store_free_bytes[1h], 86400) < tessaly_store_minimum_free_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: At this rate the store's free space falls below store.minimum_free_space within a day.
      - alert: TessalyStoreDiskFull
        expr: tessaly_store_free_bytes < tessaly_store_minimum_free_bytes
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The store is below store.minimum_free_space. Shards whose quorum needs it refuse ordinary writes.
      - alert: TessalyDiskSlow
        expr: |
          rate(tessaly_raft_log_sync_duration_seconds_sum[5m])
            > 0.05 * rate(tessaly_raft_log_sync_duration_seconds_count[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An fsync of the Raft log takes over 50 ms on average.
      - alert: TessalyClockOffset
        expr: abs(tessaly_clock_offset_seconds) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The wall clock is over 50 ms from the majority's. At 100 ms the node stops holding leases.
      - alert: TessalyCertificateExpiring
        expr: tessaly_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate or CA expires within 30 days.
      - alert: TessalyCertificateReloadFailed
        expr: tessaly_certificate_reload_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The TLS files or the deny list on disk are invalid, and their previous version is in effect.

  - name: tessaly-writes
    rules:
      - alert: TessalyUnusualDeleteRate
        expr: |
          sum(rate(tessaly_gateway_write_operations_total{operation=~"delete_account|delete_token",outcome="committed"}[2m]))
            > 10 + 5 * (sum(rate(tessaly_gateway_write_operations_total{operation=~"delete_account|delete_token",outcome="committed"}[20m] offset 5m)) or vector(0))
        labels: {severity: critical}
        annotations:
          summary: Deletes run at over five times their recent rate.
      - alert: TessalyUnusualScopeGrants
        expr: |
          sum by (principal, scope_hash) (tessaly_store_scope_grants_total) >= 5
            unless sum by (principal, scope_hash) (max_over_time(tessaly_store_scope_grants_total[7d] offset 30m)) >= 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.principal }} adds a scope to accounts that it has not granted in the last week."
      - alert: TessalyUnusualRevocationRate
        expr: |
          sum(rate(tessaly_gateway_write_operations_total{operation=~"revoke_token|revoke_account|revoke_account_tokens|rotate_token",outcome="committed"}[2m]))
            > 0.5 + 5 * (sum(rate(tessaly_gateway_write_operations_total{operation=~"revoke_token|revoke_account|revoke_account_tokens|rotate_token",outcome="committed"}[20m] offset 5m)) or vector(0))
        labels: {severity: critical}
        annotations:
          summary: Revocations, which no restore undoes, run at over five times their recent rate.
      - alert: TessalyRevocationLimitReached
        expr: sum(increase(tessaly_gateway_revocation_limit_refusals_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: An admin token revokes as fast as its rate limit allows, and no restore undoes that.
      - alert: TessalyPrefixRevoked
        expr: sum(increase(tessaly_gateway_write_operations_total{operation="revoke_prefix",outcome="committed"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: An operator has revoked every token under a prefix.

  - name: tessaly-vault
    rules:
      - alert: TessalyVaultMetricsAbsent
        expr: absent(tessaly_vault_lag_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No vault node reports its lag, so the other vault alerts cannot fire.
      - alert: TessalyVaultLagging
        expr: max by (instance) (tessaly_vault_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The vault copy is over 30 s behind the cluster.
      - alert: TessalyVaultGap
        expr: tessaly_vault_gaps{permanent="false"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The vault copy lacks an interval that it has not yet backfilled.
      - alert: TessalyVaultLastingGap
        expr: tessaly_vault_gaps{permanent="false"} > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: No source has filled the vault copy's gap, so its objects may be lost in every copy.
      - alert: TessalyVaultPermanentGap
        expr: tessaly_vault_gaps{permanent="true"} > 0
        labels: {severity: critical}
        annotations:
          summary: The vault copy has an interval to which it can never restore.
      - alert: TessalyVaultAlarm
        expr: tessaly_vault_alarms > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The vault node has an alarm that `tessaly vault status` describes.
      - alert: TessalyVaultDiskFilling
        expr: predict_linear(tessaly_vault_free_bytes[1h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: At this rate the vault node's disk is full within a day.
      - alert: TessalyBacklogBudgetHalfUsed
        expr: |
          sum by (instance) (tessaly_store_backlog_bytes)
            > 0.5 * max by (instance) (tessaly_store_backlog_budget_bytes)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The log that the vault has yet to archive fills half of its budget. Beyond the budget, history is lost.
      - alert: TessalyBacklogDiscarded
        expr: sum by (instance) (max_over_time(tessaly_store_discarded_entries[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The store has discarded entries that the vault lacks, and fewer than two zones keep them.
