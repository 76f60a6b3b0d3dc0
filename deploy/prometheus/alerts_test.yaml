# Run with: promtool test rules alerts_test.yaml
# Each alert has one input for which it fires, and one for which it does not.
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="a1",job="tessaly"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyNodeDown"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyNodeDown",alertstate="firing",instance="a1",job="tessaly",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'up{instance="a1",job="tessaly"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyNodeDown"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_node_problems{instance="a1"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyNodeUnhealthy"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyNodeUnhealthy",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_node_problems{instance="a1"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyNodeUnhealthy"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_raft_unverified_replicas{instance="a1"}', values: 4x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyDiskUnverified"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyDiskUnverified",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_raft_unverified_replicas{instance="a1"}', values: 0x31 4 0x8}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyDiskUnverified"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_raft_leaderless_replicas{instance="a1"}', values: 4x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyQuorumLost"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyQuorumLost",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_raft_leaderless_replicas{instance="a1"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyQuorumLost"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_ready{instance="a1"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyGatewayNotFresh"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyGatewayNotFresh",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_ready{instance="a1"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyGatewayNotFresh"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_checks_total{instance="a1",result="valid"}', values: 0+6000x40}
      - {series: 'tessaly_gateway_checks_total{instance="a1",result="unavailable"}', values: 0+120x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyChecksRefused"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyChecksRefused",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_checks_total{instance="a1",result="valid"}', values: 0+6000x40}
      - {series: 'tessaly_gateway_checks_total{instance="a1",result="unavailable"}', values: 0+30x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyChecksRefused"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_store_write_refusals_total{instance="a1",priority="write"}', values: 0+5x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyWritesRefused"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyWritesRefused",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_store_write_refusals_total{instance="a1",priority="background"}', values: 0+5x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyWritesRefused"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_raft_log_sync_duration_seconds_sum{instance="a1"}', values: 0+10x40}
      - {series: 'tessaly_raft_log_sync_duration_seconds_count{instance="a1"}', values: 0+100x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyDiskSlow"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyDiskSlow",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_raft_log_sync_duration_seconds_sum{instance="a1"}', values: 0+1x40}
      - {series: 'tessaly_raft_log_sync_duration_seconds_count{instance="a1"}', values: 0+100x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyDiskSlow"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_clock_offset_seconds{instance="a1"}', values: -0.08x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyClockOffset"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyClockOffset",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_clock_offset_seconds{instance="a1"}', values: 0.02x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyClockOffset"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_certificate_expiry_timestamp_seconds{instance="a1"}', values: 2505600x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyCertificateExpiring"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyCertificateExpiring",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_certificate_expiry_timestamp_seconds{instance="a1"}', values: 2678400x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyCertificateExpiring"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_certificate_reload_failed{instance="a1"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyCertificateReloadFailed"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyCertificateReloadFailed",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_certificate_reload_failed{instance="a1"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyCertificateReloadFailed"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="delete_account",outcome="committed"}', values: 0+6000x29 474000+300000x10}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyUnusualDeleteRate"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyUnusualDeleteRate",alertstate="firing",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="delete_account",outcome="committed"}', values: 0+6000x40}
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="issue_token",outcome="committed"}', values: 0+6000x29 474000+300000x10}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyUnusualDeleteRate"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="revoke_account",outcome="committed"}', values: 0+6000x29 474000+300000x10}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyUnusualRevocationRate"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyUnusualRevocationRate",alertstate="firing",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="revoke_token",outcome="committed"}', values: 0+6000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyUnusualRevocationRate"}
        eval_time: 33m
        exp_samples: []

  # An admin token at the default limit of one revocation per second.
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="rotate_token",outcome="committed"}', values: 0x29 60+60x10}
      - {series: 'tessaly_gateway_revocation_limit_refusals_total{instance="a1"}', values: 0x29 1x10}
    promql_expr_test:
      - expr: ALERTS{alertname=~".*Revocation.*"}
        eval_time: 28m
        exp_samples: []
      - expr: ALERTS{alertname=~".*Revocation.*"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyUnusualRevocationRate",alertstate="firing",severity="critical"}', value: 1}
          - {labels: 'ALERTS{alertname="TessalyRevocationLimitReached",alertstate="firing",severity="critical"}', value: 1}

  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="revoke_prefix",outcome="committed"}', values: 0x29 1x10}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyPrefixRevoked"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyPrefixRevoked",alertstate="firing",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_write_operations_total{instance="a1",operation="revoke_prefix",outcome="committed"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyPrefixRevoked"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'up{instance="a1",job="tessaly"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultMetricsAbsent"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyVaultMetricsAbsent",alertstate="firing",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_lag_seconds{instance="a1",shard="0"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultMetricsAbsent"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_lag_seconds{instance="a1",shard="0"}', values: 45x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultLagging"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyVaultLagging",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_lag_seconds{instance="a1",shard="0"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultLagging"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_gaps{instance="a1",permanent="false"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultGap"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyVaultGap",alertstate="firing",instance="a1",permanent="false",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_gaps{instance="a1",permanent="false"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultGap"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_gaps{instance="a1",permanent="false"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultLastingGap"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyVaultLastingGap",alertstate="firing",instance="a1",permanent="false",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_gaps{instance="a1",permanent="false"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultLastingGap"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_gaps{instance="a1",permanent="true"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultPermanentGap"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyVaultPermanentGap",alertstate="firing",instance="a1",permanent="true",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_gaps{instance="a1",permanent="true"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultPermanentGap"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_alarms{instance="a1",type="fork"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultAlarm"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyVaultAlarm",alertstate="firing",instance="a1",type="fork",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_alarms{instance="a1",type="fork"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultAlarm"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_free_bytes{instance="a1"}', values: 1000000-1000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultDiskFilling"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyVaultDiskFilling",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_vault_free_bytes{instance="a1"}', values: 1000000-100x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyVaultDiskFilling"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_store_discarded_entries{instance="a1",shard="0"}', values: 0x32 1 0x6}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyBacklogDiscarded"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyBacklogDiscarded",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_store_discarded_entries{instance="a1",shard="0"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyBacklogDiscarded"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_store_backlog_bytes{instance="a1",shard="0"}', values: 300x40}
      - {series: 'tessaly_store_backlog_bytes{instance="a1",shard="1"}', values: 300x40}
      - {series: 'tessaly_store_backlog_budget_bytes{instance="a1"}', values: 1000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyBacklogBudgetHalfUsed"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyBacklogBudgetHalfUsed",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_store_backlog_bytes{instance="a1",shard="0"}', values: 200x40}
      - {series: 'tessaly_store_backlog_bytes{instance="a1",shard="1"}', values: 200x40}
      - {series: 'tessaly_store_backlog_budget_bytes{instance="a1"}', values: 1000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyBacklogBudgetHalfUsed"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_unreachable_peers{instance="a1"}', values: 1x40}
      - {series: 'up{instance="b1",job="tessaly"}', values: 1x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyPeerUnreachable"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyPeerUnreachable",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_unreachable_peers{instance="a1"}', values: 1x40}
      - {series: 'up{instance="b1",job="tessaly"}', values: 0x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyPeerUnreachable"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_refused_requests_total{instance="a1",class="writes"}', values: 0+60x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyGatewayOverloaded"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyGatewayOverloaded",alertstate="firing",class="writes",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_refused_requests_total{instance="a1",class="writes"}', values: 0x30 500x10}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyGatewayOverloaded"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_store_free_bytes{instance="a1"}', values: 2000000-1000x40}
      - {series: 'tessaly_store_minimum_free_bytes{instance="a1"}', values: 1000000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyStoreDiskFilling"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyStoreDiskFilling",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_store_free_bytes{instance="a1"}', values: 2000000-100x40}
      - {series: 'tessaly_store_minimum_free_bytes{instance="a1"}', values: 1000000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyStoreDiskFilling"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_store_free_bytes{instance="a1"}', values: 999999x40}
      - {series: 'tessaly_store_minimum_free_bytes{instance="a1"}', values: 1000000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyStoreDiskFull"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyStoreDiskFull",alertstate="firing",instance="a1",severity="critical"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_store_free_bytes{instance="a1"}', values: 1000000x40}
      - {series: 'tessaly_store_minimum_free_bytes{instance="a1"}', values: 1000000x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyStoreDiskFull"}
        eval_time: 33m
        exp_samples: []
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_index_limit_ratio{instance="a1"}', values: 0.75x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyIndexNearLimit"}
        eval_time: 33m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyIndexNearLimit",alertstate="firing",instance="a1",severity="warning"}', value: 1}
  - interval: 1m
    input_series:
      - {series: 'tessaly_gateway_index_limit_ratio{instance="a1"}', values: 0.74x40}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyIndexNearLimit"}
        eval_time: 33m
        exp_samples: []

  - interval: 1m
    input_series:
      - {series: 'tessaly_store_scope_grants_total{instance="a1",principal="client:job",scope_hash="1"}', values: 0+10x60}
      - {series: 'tessaly_store_scope_grants_total{instance="a1",principal="client:job",scope_hash="2"}', values: _x50 3+3x10}
    promql_expr_test:
      - expr: ALERTS{alertname="TessalyUnusualScopeGrants"}
        eval_time: 55m
        exp_samples:
          - {labels: 'ALERTS{alertname="TessalyUnusualScopeGrants",alertstate="firing",principal="client:job",scope_hash="2",severity="warning"}', value: 1}
      - expr: ALERTS{alertname="TessalyUnusualScopeGrants"}
        eval_time: 45m
        exp_samples: []
