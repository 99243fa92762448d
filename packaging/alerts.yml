# Example Prometheus alerts, for daemons scraped under the job name "peersample".
groups:
  - name: peersample
    rules:
      - alert: PeersampleDown
        expr: up{job="peersample"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. See journalctl -u peersample."
      # A node should serve within a minute of a start or a heal.
      - alert: PeersampleRefusing
        expr: peersample_serving == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} gives no samples. Run peersample status."
      - alert: PeersampleReachLow
        expr: peersample_reach_ratio < 0.8 and peersample_serving == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value | humanizePercentage }} of its usual prefixes, so attackers hold a larger share."
      - alert: PeersampleUnseen
        expr: peersample_unseen_seconds > 120 and peersample_offered == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Nobody samples {{ $labels.instance }}. Check its UDP port, and run peersample status."
      - alert: PeersampleDuplicateKey
        expr: increase(peersample_duplicate_key_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Another node has the key of {{ $labels.instance }}. Was its state directory copied?"
      - alert: PeersampleCannotSave
        expr: increase(peersample_save_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot save its memory, so a restart will be slower. Check the disk."
