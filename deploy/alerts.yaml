# Example Prometheus alerts. They expect the scrape jobs cellshift-controller, cellshift-mover
# and cellshift-router. Every controller reports the whole fleet, hence the aggregations.
groups:
  - name: cellshift-availability
    rules:
      - alert: CellshiftAuthorityUnavailable
        expr: absent(cellshift_controller_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller has a quorum.
          description: Routers keep serving cached routes, but no cutover can start or be recovered. Start a majority of the controllers.
      - alert: CellshiftCutoverStuck
        expr: min(min_over_time(cellshift_controller_cutovers_in_progress[1m])) > 0 and max(increase(cellshift_controller_cutover_attempts_total[1m])) == 0
        labels: {severity: critical}
        annotations:
          summary: A cutover attempt has been open for a minute, and its tenant may be unavailable.
          description: "`cellshift move list --active` shows what the recovery waits for, usually an unreachable cell."
      - alert: CellshiftRouterBufferTimeouts
        expr: sum by (instance) (increase(cellshift_router_buffer_timeouts_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Router {{ $labels.instance }} refused requests that had waited 5 s for a cutover or a cell.
          description: Check `cellshift cell list` and `cellshift move list --active`.
      - alert: CellshiftCellUnreachable
        expr: max by (cell) (cellshift_controller_cell_reachable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The controllers cannot reach the primary of {{ $labels.cell }}.
          description: "`cellshift cell list` shows the error. Its moves wait, and the controllers cannot enforce its WAL budget."
      - alert: CellshiftProcessDown
        expr: up{job=~"cellshift-(controller|mover|router)"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} on {{ $labels.instance }} does not answer."
      - alert: CellshiftRouterPoolExhausted
        expr: min_over_time(cellshift_router_queued_requests[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Requests on router {{ $labels.instance }} have been waiting for pooled connections for 5 minutes.
          description: Look for long transactions and pinned sessions, or raise --pool-size, or the cell's max_connections if the router's share is below its demand.

  - name: cellshift-moves
    rules:
      - alert: CellshiftCopyAuditFailed
        expr: max(cellshift_controller_copy_audits{state="failed"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A moved tenant differs from its old copy, and nothing after the flip explains it. The move may have lost rows.
          description: "`cellshift move list` names the tenant, and `cellshift move status TENANT` the keys. The old rows are preserved."
      - alert: CellshiftVerificationMismatch
        expr: increase(cellshift_mover_mismatches_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Mover {{ $labels.instance }} found and repaired rows that differed on a target.
          description: This is expected after a lost slot, a failover, or a move back to an old copy. Otherwise find out what wrote to the target.
      - alert: CellshiftRetainedWALNearBudget
        expr: max by (cell) (cellshift_controller_cell_retained_wal_bytes) > 0.75 * scalar(max(cellshift_controller_wal_budget_bytes))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The slot on {{ $labels.cell }} retains over 75% of the WAL budget.
          description: At the budget the slot is dropped, and the cell's moves must verify their copies again.
      - alert: CellshiftNoMover
        expr: max(cellshift_controller_movers) == 0 and sum(max by (phase) (cellshift_controller_moves{phase!~"moved|done|aborted|failed"})) + max(cellshift_controller_reverse_jobs) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: There is work for a mover, and none is running.
      - alert: CellshiftMoveFailed
        expr: max(cellshift_controller_moves{phase="failed"}) > max(cellshift_controller_moves{phase="failed"} offset 15m)
        labels: {severity: warning}
        annotations:
          summary: A move has failed. Its tenant stays on the source.
          description: "`cellshift move list` shows the error."
      - alert: CellshiftCutoverAttemptsAborted
        expr: max(increase(cellshift_controller_cutover_attempts_total{committed="false"}[15m])) > 5
        labels: {severity: warning}
        annotations:
          summary: More than 5 cutover attempts were aborted in 15 minutes. Each can pause a tenant's writes.
          description: "`cellshift move status TENANT -v` shows the cause of each."
      - alert: CellshiftSlowCutover
        expr: max(histogram_quantile(0.99, increase(cellshift_controller_cutover_pause_seconds_bucket[1h]))) > 1
        labels: {severity: warning}
        annotations:
          summary: Cutovers paused writes for more than 1 s in the last hour.
      - alert: CellshiftCellError
        expr: max by (cell) (cellshift_controller_cell_error) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The controllers cannot maintain the fence on {{ $labels.cell }}.
          description: "`cellshift cell list` shows the error."
      - alert: CellshiftDuplicateTenant
        expr: max(cellshift_controller_duplicate_tenants) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A tenant key exists on two cells, and cannot move.
          description: "`cellshift tenant list` names it. Claim new keys with `cellshift tenant create`."
      - alert: CellshiftWebhookFailing
        expr: max(cellshift_controller_webhook_backlog) > 0 and sum(increase(cellshift_controller_webhook_failures_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The webhook has been failing for 10 minutes. Events are dropped after an hour.
      - alert: CellshiftGlobalTablesLagging
        expr: max by (cell) (cellshift_controller_cell_global_lag_seconds) > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The global tables of {{ $labels.cell }} are more than 5 s behind their home. Its tenants cannot reference new rows.
          description: "`cellshift cell list` shows the cause. A mover must be running."
      - alert: CellshiftGlobalLogFull
        expr: max(cellshift_controller_cell_global_log_entries) > 2000000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The home's log of changed global rows has twice the entries to which the controllers prune it.
