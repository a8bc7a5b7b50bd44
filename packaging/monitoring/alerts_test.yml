# promtool test rules alerts_test.yml
# Each alert gets a series that must raise it, and a near miss that must not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{instance="bad", job="kestrel"}', values: 0x40}
      - {series: 'up{instance="good", job="kestrel"}', values: 1x40}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelDown
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad, job: kestrel}
            exp_annotations:
              summary: "Kestrel on bad does not answer."
  - interval: 1m
    input_series:
      - {series: 'kestrel_neighbor_up{neighbor="bad"}', values: 0x40}
      - {series: 'kestrel_neighbor_up{neighbor="good"}', values: 0x40}
      - {series: 'kestrel_neighbor_enabled{neighbor="bad"}', values: 1x40}
      - {series: 'kestrel_neighbor_enabled{neighbor="good"}', values: 0x40}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelSessionDown
        exp_alerts:
          - exp_labels: {severity: critical, neighbor: bad}
            exp_annotations:
              summary: "The session with bad is down. See its last error in kestrelctl show neighbors."
  - interval: 1m
    input_series:
      - {series: 'kestrel_neighbor_established_total{neighbor="bad"}', values: 1+1x40}
      - {series: 'kestrel_neighbor_established_total{neighbor="good"}', values: 1x20 2x20}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelSessionFlapping
        exp_alerts:
          - exp_labels: {severity: warning, neighbor: bad}
            exp_annotations:
              summary: "The session with bad keeps falling and returning."
  - interval: 1m
    input_series:
      - {series: 'kestrel_neighbor_suspicions_total{neighbor="bad"}', values: 0+1x40}
      - {series: 'kestrel_neighbor_suspicions_total{neighbor="good"}', values: 0x20 1x20}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelLinkUnstable
        exp_alerts:
          - exp_labels: {severity: warning, neighbor: bad}
            exp_annotations:
              summary: "The link to bad keeps having outages."
  - interval: 1m
    input_series:
      - {series: 'kestrel_neighbor_prefix_limit_used_ratio{neighbor="bad"}', values: 0.95x40}
      - {series: 'kestrel_neighbor_prefix_limit_used_ratio{neighbor="good"}', values: 0.85x40}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelNearPrefixLimit
        exp_alerts:
          - exp_labels: {severity: warning, neighbor: bad}
            exp_annotations:
              summary: "bad is within a tenth of a prefix limit, past which its session closes."
  - interval: 1m
    input_series:
      - {series: 'kestrel_routes{instance="bad"}', values: 900000x20 10x20}
      - {series: 'kestrel_routes{instance="good"}', values: 900000x20 800000x20}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelRoutesLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations:
              summary: "bad has lost over half of its routes."
  - interval: 1m
    input_series:
      - {series: 'kestrel_neighbor_backlog_prefixes{neighbor="bad"}', values: 5000x40}
      - {series: 'kestrel_neighbor_backlog_prefixes{neighbor="good"}', values: 5000x26 0 5000x13}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelNeighborBehind
        exp_alerts:
          - exp_labels: {severity: warning, neighbor: bad}
            exp_annotations:
              summary: "bad reads our updates too slowly."
  - interval: 1m
    input_series:
      - {series: 'kestrel_last_resort_withdrawals_total{instance="bad"}', values: 0x25 7x15}
      - {series: 'kestrel_last_resort_withdrawals_total{instance="good"}', values: 7x40}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelRepairTooSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations:
              summary: "bad withdrew routes because it could not send their backups in time."
  - interval: 1m
    input_series:
      - {series: 'kestrel_last_reload_successful{instance="bad"}', values: 0x40}
      - {series: 'kestrel_last_reload_successful{instance="good"}', values: 1x27 0x13}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelReloadRefused
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations:
              summary: "The configuration on disk is not the one that bad runs."
  - interval: 1m
    input_series:
      - {series: 'kestrel_kernel_refused_routes{instance="bad"}', values: 3x40}
      - {series: 'kestrel_kernel_refused_routes{instance="good"}', values: 0x40}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelKernelRefusesRoutes
        exp_alerts:
          - exp_labels: {severity: critical, instance: bad}
            exp_annotations:
              summary: "The kernel of bad refuses routes. The log says why."
  - interval: 1m
    input_series:
      - {series: 'kestrel_rpki_up{server="bad"}', values: 0x40}
      - {series: 'kestrel_rpki_up{server="good"}', values: 1x25 0x15}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelRpkiCacheDown
        exp_alerts:
          - exp_labels: {severity: warning, server: bad}
            exp_annotations:
              summary: "The RPKI cache bad is away, and its records will expire."
  - interval: 1m
    input_series:
      - {series: 'kestrel_bmp_up{server="bad"}', values: 0x40}
      - {series: 'kestrel_bmp_up{server="good"}', values: 1x40}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelBmpCollectorDown
        exp_alerts:
          - exp_labels: {severity: warning, server: bad}
            exp_annotations:
              summary: "The BMP collector bad is away."
  - interval: 1m
    input_series:
      - {series: 'kestrel_mrt_lost_records_total{instance="bad"}', values: 0x25 7x15}
      - {series: 'kestrel_mrt_lost_records_total{instance="good"}', values: 7x40}
    alert_rule_test:
      - eval_time: 30m
        alertname: KestrelMrtRecordsLost
        exp_alerts:
          - exp_labels: {severity: warning, instance: bad}
            exp_annotations:
              summary: "The MRT log of bad is missing records. Check its disk and folder."
