# Alert rules for one Cellgate cluster, scraped as job "cellgate".
# Each alert has an entry of the same name in docs/runbook.md.
# "page" means that requests fail, or that the next fault will not be survived.
# If a target has a label `site` or `node`, Prometheus renames a metric's own to `exported_site` or `exported_node`.
# The rules that need the metric's own take it back with label_replace.
groups:
  - name: cellgate-leader
    # A member that is cut off sees every other site as down, so only the leader's view counts.
    rules:
      # The first two cover every finding of `cellgate status`, so that none goes without an alert.
      - alert: CellgateOutage
        expr: max by (code) (cellgate_controller_finding{level="outage"} and on (instance) cellgate_controller_leading == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Callers are not being served: {{ $labels.code }}"}
      - alert: CellgateFinding
        expr: max by (code) (cellgate_controller_finding{level!="outage"} and on (instance) cellgate_controller_leading == 1) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "`cellgate status` has reported {{ $labels.code }} for half an hour"}
      - alert: CellgateCellsStuck
        expr: max(cellgate_controller_cells_stuck and on (instance) cellgate_controller_leading == 1) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} cells cannot safely reopen"}
      - alert: CellgateCellsClosed
        expr: max(cellgate_controller_cells_closed and on (instance) cellgate_controller_leading == 1) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} cells take no writes"}
      - alert: CellgateNoLeader
        expr: absent(cellgate_controller_leading == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The controller has no leader, so no cell can fail over"}
      # With no leader, the member that knows of the newest cut is believed. One that has restarted may know of no backup, and gives 0.
      - alert: CellgateBackupStale
        expr: (max(cellgate_controller_backup_age_seconds and on (instance) cellgate_controller_leading == 1) or min(cellgate_controller_backup_age_seconds > 0)) > 60
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The backup is {{ $value | humanizeDuration }} old. One stuck cell, or a controller with no leader, holds back every cut"}
      - alert: CellgateBackupDamaged
        expr: max(cellgate_controller_finding{code="backup_damaged"} and on (instance) cellgate_controller_leading == 1) > 0
        labels: {severity: page}
        annotations: {summary: "The backup's archive has lost an object, so some cuts cannot be restored"}
      - alert: CellgateBackupOff
        expr: max(cellgate_controller_finding{code="backup_off"} and on (instance) cellgate_controller_leading == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The cluster is not being backed up"}
      - alert: CellgateHistoryUnavailable
        expr: sum(rate(cellgate_store_replies_total{status="no_history"}[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Requests for old history are refused, since no place gives it"}
      - alert: CellgateHistoryDamaged
        expr: max(cellgate_controller_finding{code="history_damaged"} and on (instance) cellgate_controller_leading == 1) > 0
        labels: {severity: page}
        annotations: {summary: "No place has an object of cold history"}
      - alert: CellgateHistoryMended
        expr: sum(increase(cellgate_store_history_objects_mended_total[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A place of cold history has lost or altered objects, and has been given them again"}
      - alert: CellgateRecordsLost
        expr: max(cellgate_controller_records_lost) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The controller has lost the records of {{ $value }} cells"}
      - alert: CellgateSiteDown
        expr: |
          min by (site) (label_replace(cellgate_controller_site_up, "site", "$1", "exported_site", "(.+)")
            and on (instance) cellgate_controller_leading == 1) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Site {{ $labels.site }} is down or cut off"}
      - alert: CellgateRouterDown
        expr: max(cellgate_controller_finding{code="router_down"} and on (instance) cellgate_controller_leading == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A site has lost routers: `cellgate status` names them"}
      - alert: CellgateStoreDown
        expr: |
          min by (site, store) (label_replace(cellgate_controller_store_up unless cellgate_controller_store_retired == 1, "site", "$1", "exported_site", "(.+)")
            and on (instance) cellgate_controller_leading == 1) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.store }} is down or stalled"}
      - alert: CellgateStoreSlow
        expr: |
          max by (site, store) (label_replace(avg_over_time(cellgate_controller_store_slow[30m]), "site", "$1", "exported_site", "(.+)")
            and on (instance) cellgate_controller_leading == 1) > 0.5
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.store }} keeps losing its cells for being slow"}
      - alert: CellgateMemberDown
        expr: |
          min by (site) (label_replace(cellgate_controller_member_up, "site", "$1", "exported_site", "(.+)")
            and on (instance) cellgate_controller_leading == 1) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The leader does not hear the member in site {{ $labels.site }}"}
      - alert: CellgateNoMemberToSpare
        expr: max(cellgate_controller_finding{code="no_member_to_spare"} and on (instance) cellgate_controller_leading == 1) > 0
        for: 15m
        labels: {severity: page}
        annotations: {summary: "Only three members take part, so one restart would stop all failovers"}
      - alert: CellgateLinkCut
        expr: max(cellgate_controller_cut_links and on (instance) cellgate_controller_leading == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A link between two live sites is cut"}
      - alert: CellgateCellsUnprotected
        expr: max(cellgate_controller_cells_unprotected and on (instance) cellgate_controller_leading == 1) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} cells have no ready spare"}
      - alert: CellgateCellsOnTwoSites
        expr: max(cellgate_controller_cells_on_two_sites and on (instance) cellgate_controller_leading == 1) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} cells have one standby in place of two"}
      - alert: CellgateStandbyLag
        expr: max(cellgate_controller_lag_seconds{follower="standby"} and on (instance) cellgate_controller_leading == 1) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A standby is {{ $value | humanizeDuration }} behind in applying its log"}
      - alert: CellgateClockWrong
        expr: max by (clock) (abs(cellgate_controller_clock_skew_seconds) and on (instance) cellgate_controller_leading == 1) > 2
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The wall clock of {{ $labels.clock }} is {{ $value | humanizeDuration }} from the cluster's time"}
      - alert: CellgateRoutesOld
        expr: |
          max((cellgate_controller_gateways - cellgate_controller_gateways_current)
            and on (instance) cellgate_controller_leading == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} gateways have not confirmed the present routes"}

  - name: cellgate-nodes
    rules:
      - alert: CellgateRequestsFailing
        expr: |
          sum(rate(cellgate_gateway_requests_total{code=~"overloaded|cell_unavailable|outcome_unknown|internal_error|quarantined"}[2m]))
            / sum(rate(cellgate_gateway_requests_total{endpoint!~"healthz|readyz"}[2m])) > 0.001
        for: 3m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests fail"}
      - alert: CellgateDiskFull
        expr: cellgate_store_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The store at {{ $labels.instance }} is short of disk"}
      - alert: CellgateStoreOverloaded
        expr: cellgate_store_admitted_ratio < 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The store at {{ $labels.instance }} has gateways turn requests away"}
      # A store that is cut off goes on counting for the cells that it has lost.
      - alert: CellgateTransfersStalled
        expr: |
          max(cellgate_store_transfers_stalled_seconds unless on (instance) (
            label_replace(cellgate_build_info, "node", "$1", "exported_node", "(.+)") and on (node) label_replace(
            cellgate_controller_store_homes == 0 and on (instance) cellgate_controller_leading == 1, "node", "$1", "store", "(.*)"))) > 60
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Transfers have waited {{ $value | humanizeDuration }} for a recipient's cell"}
      - alert: CellgateCopyDiscarded
        expr: increase(cellgate_store_copies_discarded_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The store at {{ $labels.instance }} set a damaged copy aside"}
      # Damage that a start finds is there at the first scrape, so no counter is seen to rise.
      - alert: CellgateDiskDamaged
        expr: time() - (cellgate_store_damage_timestamp_seconds > 0) < 3600
        labels: {severity: ticket}
        annotations: {summary: "The store at {{ $labels.instance }} has found damage on its disk"}
      - alert: CellgateDiskUnreadable
        expr: time() - (cellgate_store_read_error_timestamp_seconds > 0) < 3600
        labels: {severity: ticket}
        annotations: {summary: "The store at {{ $labels.instance }} has failed to read its disk"}
      - alert: CellgateWritesLost
        expr: time() - (cellgate_store_writes_set_aside_timestamp_seconds > 0) < 3600
        labels: {severity: page}
        annotations: {summary: "The store at {{ $labels.instance }} set aside writes that a force may have lost"}
      - alert: CellgateGatewayNotReady
        expr: cellgate_gateway_ready == 0 or up{job="cellgate", role="gateway"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The gateway at {{ $labels.instance }} is down, or reaches too few homes"}
      - alert: CellgateCertificateExpiring
        expr: min by (certificate) (cellgate_certificate_expiry_timestamp_seconds) - time() < 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A {{ $labels.certificate }} certificate runs out in {{ $value | humanizeDuration }}"}
      - alert: CellgateReloadFailed
        expr: cellgate_config_reload_failed == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs on older files, and would not start on those on its disk"}
