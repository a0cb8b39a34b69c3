# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a member that is cut off is not believed
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1x5}
      - {series: 'cellgate_controller_leading{instance="c"}', values: 0x5}
      - {series: 'cellgate_controller_site_up{instance="a",site="a"}', values: 1x5}
      - {series: 'cellgate_controller_site_up{instance="a",site="c"}', values: 0x5}
      - {series: 'cellgate_controller_site_up{instance="c",site="a"}', values: 0x5}
    alert_rule_test:
      - {eval_time: 3m, alertname: CellgateNoLeader}
      - eval_time: 3m
        alertname: CellgateSiteDown
        exp_alerts:
          - exp_labels: {severity: page, site: c}
            exp_annotations: {summary: Site c is down or cut off}
  - name: a site that is cut off neither hides a stopped backup nor pages for the cells that it has lost
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1x10}
      - {series: 'cellgate_controller_finding{instance="a",code="backup_off",level="notice"}', values: 0 1x9}
      - {series: 'cellgate_controller_finding{instance="c",code="backup_off",level="notice"}', values: 0x10}
      - {series: 'cellgate_controller_store_homes{instance="a",site="c",store="c-store-1"}', values: 0x10}
      - {series: 'cellgate_build_info{instance="c1",node="c-store-1"}', values: 1x10}
      - {series: 'cellgate_store_transfers_stalled_seconds{instance="c1"}', values: 0+60x10}
    alert_rule_test:
      - {eval_time: 8m, alertname: CellgateTransfersStalled}
      - eval_time: 8m
        alertname: CellgateBackupOff
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: The cluster is not being backed up}
  - name: a cluster that never had a backup still alerts after a day
    interval: 5m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1x300}
      - {series: 'cellgate_controller_backup_on{instance="a"}', values: 0x300}
      - {series: 'cellgate_controller_finding{instance="a",code="backup_off",level="notice"}', values: 1x300}
    alert_rule_test:
      - eval_time: 25h
        alertname: CellgateBackupOff
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: The cluster is not being backed up}
  - name: labels on the targets change nobody's name
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a",site="a",node="host-1"}', values: 1x20}
      - {series: 'cellgate_controller_site_up{instance="a",site="a",node="host-1",exported_site="a"}', values: 1x20}
      - {series: 'cellgate_controller_site_up{instance="a",site="a",node="host-1",exported_site="c"}', values: 0x20}
      - {series: 'cellgate_controller_member_up{instance="a",site="a",node="host-1",exported_site="a"}', values: 1x20}
      - {series: 'cellgate_controller_member_up{instance="a",site="a",node="host-1",exported_site="c"}', values: 0x20}
      - {series: 'cellgate_controller_store_up{instance="a",site="a",node="host-1",exported_site="c",store="c-store-1"}', values: 0x20}
      - {series: 'cellgate_controller_store_slow{instance="a",site="a",node="host-1",exported_site="b",store="b-store-1"}', values: 1x20}
      - {series: 'cellgate_controller_store_homes{instance="a",site="a",node="host-1",exported_site="c",store="c-store-1"}', values: 0x20}
      - {series: 'cellgate_build_info{instance="c1",site="c",node="host-3",exported_site="c",exported_node="c-store-1"}', values: 1x20}
      - {series: 'cellgate_store_transfers_stalled_seconds{instance="c1",site="c",node="host-3"}', values: 0+60x20}
    alert_rule_test:
      - {eval_time: 18m, alertname: CellgateTransfersStalled}
      - eval_time: 18m
        alertname: CellgateSiteDown
        exp_alerts: [{exp_labels: {severity: page, site: c}, exp_annotations: {summary: Site c is down or cut off}}]
      - eval_time: 18m
        alertname: CellgateMemberDown
        exp_alerts: [{exp_labels: {severity: ticket, site: c}, exp_annotations: {summary: The leader does not hear the member in site c}}]
      - eval_time: 18m
        alertname: CellgateStoreDown
        exp_alerts: [{exp_labels: {severity: ticket, site: c, store: c-store-1}, exp_annotations: {summary: c-store-1 is down or stalled}}]
      - eval_time: 18m
        alertname: CellgateStoreSlow
        exp_alerts: [{exp_labels: {severity: ticket, site: b, store: b-store-1}, exp_annotations: {summary: b-store-1 keeps losing its cells for being slow}}]
  - name: a slow clock is named, and a message's delay is not
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1x5}
      - {series: 'cellgate_controller_clock_skew_seconds{instance="a",clock="b-store-1"}', values: -90 -90 -90 -90}
      - {series: 'cellgate_controller_clock_skew_seconds{instance="a",clock="c-store-1"}', values: -0.2 -0.2 -0.2 -0.2}
    alert_rule_test:
      - eval_time: 3m
        alertname: CellgateClockWrong
        exp_alerts: [{exp_labels: {severity: ticket, clock: b-store-1}, exp_annotations: {summary: "The wall clock of b-store-1 is 1m 30s from the cluster's time"}}]
  - name: retiring a store ends its ticket
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1x10}
      - {series: 'cellgate_controller_store_up{instance="a",site="c",store="c-store-1"}', values: 0x10}
      - {series: 'cellgate_controller_store_retired{instance="a",site="c",store="c-store-1"}', values: 0x7 1 1 1}
    alert_rule_test:
      - eval_time: 6m
        alertname: CellgateStoreDown
        exp_alerts:
          - exp_labels: {severity: ticket, site: c, store: c-store-1}
            exp_annotations: {summary: c-store-1 is down or stalled}
      - {eval_time: 9m, alertname: CellgateStoreDown}
  - name: three members are a page only if that lasts
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="b"}', values: 1x20}
      - {series: 'cellgate_controller_finding{instance="b",level="risk",code="no_member_to_spare"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: CellgateNoMemberToSpare}
      - eval_time: 16m
        alertname: CellgateNoMemberToSpare
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Only three members take part, so one restart would stop all failovers"}
  - name: transfers that wait out a failover are no alert, and those that stay stalled are
    interval: 1m
    input_series:
      - {series: 'cellgate_store_transfers_stalled_seconds{instance="a"}', values: 0 25 0 0 0 0 0 0 0}
      - {series: 'cellgate_store_transfers_stalled_seconds{instance="b"}', values: 0 0 0 0 60 120 180 240 0}
    alert_rule_test:
      - {eval_time: 2m, alertname: CellgateTransfersStalled}
      - eval_time: 6m
        alertname: CellgateTransfersStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Transfers have waited 3m 0s for a recipient's cell"}
      - {eval_time: 8m, alertname: CellgateTransfersStalled}
  - name: the backup is stale once the leader has gone, and not while only a member is cut off
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1 1 1 1 0 0 0 0}
      - {series: 'cellgate_controller_backup_age_seconds{instance="a"}', values: 1 1 1 1 60 120 180 240}
      - {series: 'cellgate_controller_backup_age_seconds{instance="c"}', values: 100+60x7}
      - {series: 'cellgate_controller_backup_age_seconds{instance="restarted"}', values: 1 1 1 1 60 120 0 0}
    alert_rule_test:
      - {eval_time: 3m, alertname: CellgateBackupStale}
      - eval_time: 7m
        alertname: CellgateBackupStale
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The backup is 4m 0s old. One stuck cell, or a controller with no leader, holds back every cut"}
  - name: damage to the backup is told at once, as it is soon mended
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1 1 1}
      - {series: 'cellgate_controller_finding{instance="a",code="backup_damaged",level="notice"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: CellgateBackupDamaged}
      - eval_time: 2m
        alertname: CellgateBackupDamaged
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The backup's archive has lost an object, so some cuts cannot be restored"}
  - name: cold history is refused for minutes, and an object is mended
    interval: 1m
    input_series:
      - {series: 'cellgate_store_replies_total{instance="s",status="no_history"}', values: 0+3x10}
      - {series: 'cellgate_store_history_objects_mended_total{instance="s"}', values: 0 0 0 0 1x6}
      - {series: 'cellgate_controller_finding{instance="a",code="history_filling",level="notice"}', values: 0x8 1 1}
    alert_rule_test:
      - {eval_time: 3m, alertname: CellgateHistoryUnavailable}
      - {eval_time: 3m, alertname: CellgateHistoryMended}
      - eval_time: 8m
        alertname: CellgateHistoryUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Requests for old history are refused, since no place gives it"}
      - eval_time: 10m
        alertname: CellgateHistoryMended
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A place of cold history has lost or altered objects, and has been given them again"}
  - name: every gateway is dead, so no request is counted
    interval: 1m
    input_series:
      - {series: 'cellgate_controller_leading{instance="a"}', values: 1x5}
      - {series: 'cellgate_controller_finding{instance="a",code="no_gateway",level="outage"}', values: 1x5}
      - {series: 'cellgate_controller_finding{instance="c",code="cells_closed",level="outage"}', values: 1x5}
    alert_rule_test:
      - eval_time: 2m
        alertname: CellgateOutage
        exp_alerts:
          - exp_labels: {severity: page, code: no_gateway}
            exp_annotations: {summary: "Callers are not being served: no_gateway"}
  - name: no member can be scraped
    interval: 1m
    alert_rule_test:
      - eval_time: 3m
        alertname: CellgateNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The controller has no leader, so no cell can fail over"}
  - name: one cell of 256 fails its requests, and declines do not count
    interval: 1m
    input_series:
      - {series: 'cellgate_gateway_requests_total{endpoint="deposit",code="ok"}', values: 0+20000x10}
      - {series: 'cellgate_gateway_requests_total{endpoint="deposit",code="key_reused"}', values: 0+4900x10}
      - {series: 'cellgate_gateway_requests_total{endpoint="deposit",code="cell_unavailable"}', values: 0+100x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: CellgateRequestsFailing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 0.4% of requests fail}
  - name: one store finds damage as it starts, and another fails a read later
    interval: 1m
    input_series:
      - {series: 'cellgate_store_damage_timestamp_seconds{instance="a"}', values: _x2 100x70}
      - {series: 'cellgate_store_damage_timestamp_seconds{instance="b"}', values: 0x72}
      - {series: 'cellgate_store_read_error_timestamp_seconds{instance="b"}', values: 0x9 590x62}
    alert_rule_test:
      - eval_time: 3m
        alertname: CellgateDiskDamaged
        exp_alerts:
          - exp_labels: {severity: ticket, instance: a}
            exp_annotations: {summary: The store at a has found damage on its disk}
      - {eval_time: 65m, alertname: CellgateDiskDamaged}
      - {eval_time: 3m, alertname: CellgateDiskUnreadable}
      - eval_time: 11m
        alertname: CellgateDiskUnreadable
        exp_alerts:
          - exp_labels: {severity: ticket, instance: b}
            exp_annotations: {summary: The store at b has failed to read its disk}
