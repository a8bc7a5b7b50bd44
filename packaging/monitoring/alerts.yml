# Prometheus alert rules for Kestrel. KestrelDown expects the scrape job to be called "kestrel".
groups:
  - name: kestrel
    rules:
      - alert: KestrelDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Kestrel on {{ $labels.instance }} does not answer."
      - alert: KestrelSessionDown
        expr: kestrel_neighbor_up == 0 and kestrel_neighbor_enabled == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The session with {{ $labels.neighbor }} is down. See its last error in kestrelctl show neighbors."
      - alert: KestrelSessionFlapping
        expr: increase(kestrel_neighbor_established_total[30m]) > 3.5
        labels: {severity: warning}
        annotations:
          summary: "The session with {{ $labels.neighbor }} keeps falling and returning."
      - alert: KestrelLinkUnstable
        expr: increase(kestrel_neighbor_suspicions_total[30m]) > 3.5
        labels: {severity: warning}
        annotations:
          summary: "The link to {{ $labels.neighbor }} keeps having outages."
      - alert: KestrelNearPrefixLimit
        expr: kestrel_neighbor_prefix_limit_used_ratio > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.neighbor }} is within a tenth of a prefix limit, past which its session closes."
      - alert: KestrelRoutesLost
        expr: kestrel_routes < 0.5 * max_over_time(kestrel_routes[30m])
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has lost over half of its routes."
      - alert: KestrelNeighborBehind
        expr: min_over_time(kestrel_neighbor_backlog_prefixes[5m]) > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.neighbor }} reads our updates too slowly."
      - alert: KestrelRepairTooSlow
        expr: increase(kestrel_last_resort_withdrawals_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} withdrew routes because it could not send their backups in time."
      - alert: KestrelReloadRefused
        expr: kestrel_last_reload_successful == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The configuration on disk is not the one that {{ $labels.instance }} runs."
      - alert: KestrelKernelRefusesRoutes
        expr: kestrel_kernel_refused_routes > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The kernel of {{ $labels.instance }} refuses routes. The log says why."
      - alert: KestrelRpkiCacheDown
        expr: kestrel_rpki_up == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The RPKI cache {{ $labels.server }} is away, and its records will expire."
      - alert: KestrelBmpCollectorDown
        expr: kestrel_bmp_up == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The BMP collector {{ $labels.server }} is away."
      - alert: KestrelMrtRecordsLost
        expr: increase(kestrel_mrt_lost_records_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The MRT log of {{ $labels.instance }} is missing records. Check its disk and folder."
