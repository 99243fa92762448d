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
      # With the right floor it draws more under 0.8, and refuses under 0.74.
      - alert: PeersampleReachLow
        expr: peersample_reach_ratio < 0.9 and peersample_serving == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value | humanizePercentage }} of its usual prefixes, so attackers hold a larger share."
      - alert: PeersampleUnseen
        expr: peersample_unseen_seconds > 120 and peersample_offered == 1 unless peersample_standby == 1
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

  # These are silent in a network that does not use polls.
  - name: peersample-votes
    rules:
      # A quorum is usually three quarters of a round.
      - alert: PeersampleVotesMissing
        expr: rate(peersample_poll_votes_total[2m]) / (rate(peersample_poll_votes_total[2m]) + rate(peersample_poll_missing_votes_total[2m])) < 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the votes that {{ $labels.instance }} asks for arrive. Run peersample status."
      - alert: PeersampleNotAnswering
        expr: peersample_answering == 0 and peersample_network_votes == 1 and peersample_offered == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The network votes, but no application answers at {{ $labels.instance }}. Is it running?"
      - alert: PeersampleBottleneck
        expr: peersample_poll_bottleneck == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} loses queries or polls. The bottleneck: {{ $labels.cause }}. Run peersample status."

  # The node judges these itself, so they agree with the advice in "peersample status".
  # operator.md says what a network does about each.
  - name: peersample-network
    rules:
      - alert: PeersampleFloorTooLow
        expr: peersample_floor_too_low == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The floor of {{ $labels.instance }} is under 70% of the live prefixes, so in a split attackers could get over 15% of its samples. Run peersample status."
      # In a loss this fires before PeersampleRefusing.
      - alert: PeersampleFloorTooHigh
        expr: peersample_floor_too_high == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The floor of {{ $labels.instance }} is over 90% of the live prefixes, so a halt is near or has come. Run peersample status, and do not lower the floor for a split."
      - alert: PeersampleConfirmationLapsed
        expr: peersample_confirmation_lapsed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The floor of {{ $labels.instance }} was last confirmed over two days ago, so nodes follow no decline of the network. Check the timer that runs peersample network update."
      - alert: PeersampleFileRefused
        expr: peersample_network_file_apart == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Most peers have a network file that {{ $labels.instance }} refuses, so it may trust replaced or stolen keys. Run peersample status, and install the network's newest file."
      - alert: PeersampleFlood
        expr: peersample_flooded == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets far more gossip than an honest network sends. Watch its traffic and processor time."
      - alert: PeersampleSuddenGrowth
        expr: peersample_sudden_growth == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Many new prefixes have appeared at {{ $labels.instance }}. Run peersample census to see who holds them."
      - alert: PeersampleLargeHolder
        expr: peersample_large_holder == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "One holder gets over 5% of the samples of {{ $labels.instance }}. Run peersample census to see who."
