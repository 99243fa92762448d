# promtool test rules packaging/alerts_test.yml
# Each series is healthy for an hour, but for a blip in most, and then goes wrong.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="peersample", instance="down"}', values: 1x29 0 1x28 0x30}
      - {series: 'up{job="other", instance="other"}', values: 0x90}
      - {series: 'peersample_serving{instance="refusing"}', values: 1x29 0 1x28 0x30}
      - {series: 'peersample_reach_ratio{instance="refusing"}', values: 1x59 0.5x30}
      - {series: 'peersample_serving{instance="short"}', values: 1x90}
      - {series: 'peersample_reach_ratio{instance="short"}', values: 0.95x29 0.85 0.95x28 0.85x30}
      - {series: 'peersample_unseen_seconds{instance="unseen"}', values: 5x29 130 5x28 130+60x30}
      - {series: 'peersample_offered{instance="unseen"}', values: 1x90}
      - {series: 'peersample_unseen_seconds{instance="standby"}', values: 0+60x90}
      - {series: 'peersample_offered{instance="standby"}', values: 1x90}
      - {series: 'peersample_standby{instance="standby"}', values: 1x90}
      - {series: 'peersample_unseen_seconds{instance="seed"}', values: 0+60x90}
      - {series: 'peersample_offered{instance="seed"}', values: 0x90}
      - {series: 'peersample_duplicate_key_total{instance="copy"}', values: 0x59 1x30}
      - {series: 'peersample_save_failures_total{instance="full"}', values: 3x59 4+1x30}
      - {series: 'peersample_floor_too_low{instance="low"}', values: 0x29 1 0x28 1x30}
      - {series: 'peersample_floor_too_high{instance="high"}', values: 0x29 1 0x28 1x30}
      - {series: 'peersample_confirmation_lapsed{instance="lapsed"}', values: 0x29 1 0x28 1x30}
      - {series: 'peersample_flooded{instance="flood"}', values: 0x29 1 0x28 1x30}
      - {series: 'peersample_sudden_growth{instance="growth"}', values: 0x29 1 0x28 1x30}
      - {series: 'peersample_large_holder{instance="holder"}', values: 0x29 1 0x28 1x30}
      - {series: 'peersample_network_file_apart{instance="apart"}', values: 0x29 1 0x28 1x30}
      - {series: 'peersample_poll_votes_total{instance="voter"}', values: 0+4800x59 286200+3000x30}
      - {series: 'peersample_poll_missing_votes_total{instance="voter"}', values: 0+50x59 4750+1800x30}
      - {series: 'peersample_poll_votes_total{instance="seed"}', values: 0x90}
      - {series: 'peersample_poll_missing_votes_total{instance="seed"}', values: 0x90}
      - {series: 'peersample_answering{instance="mute"}', values: 1x29 0 1x28 0x30}
      - {series: 'peersample_network_votes{instance="mute"}', values: 1x90}
      - {series: 'peersample_offered{instance="mute"}', values: 1x90}
      - {series: 'peersample_answering{instance="seed"}', values: 0x90}
      - {series: 'peersample_network_votes{instance="seed"}', values: 1x90}
      - {series: 'peersample_answering{instance="unseen"}', values: 0x90}
      - {series: 'peersample_network_votes{instance="unseen"}', values: 0x90}
      - {series: 'peersample_poll_bottleneck{instance="slow", cause="uplink"}', values: 0x29 1 0x28 1x30}
    promql_expr_test:
      - eval_time: 59m
        expr: count_over_time(ALERTS{alertstate="firing"}[1h])
        exp_samples: []
      # The node takes minutes to notice these attacks, so the rules may add only one.
      - eval_time: 61m
        expr: count by (alertname) (ALERTS{alertstate="firing", instance=~"flood|growth|holder|low|high"})
        exp_samples:
          - {labels: '{alertname="PeersampleFloorTooHigh"}', value: 1}
          - {labels: '{alertname="PeersampleFlood"}', value: 1}
          - {labels: '{alertname="PeersampleSuddenGrowth"}', value: 1}
          - {labels: '{alertname="PeersampleLargeHolder"}', value: 1}
      - eval_time: 75m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeersampleDown", instance="down"}', value: 1}
          - {labels: '{alertname="PeersampleRefusing", instance="refusing"}', value: 1}
          - {labels: '{alertname="PeersampleReachLow", instance="short"}', value: 1}
          - {labels: '{alertname="PeersampleUnseen", instance="unseen"}', value: 1}
          - {labels: '{alertname="PeersampleDuplicateKey", instance="copy"}', value: 1}
          - {labels: '{alertname="PeersampleCannotSave", instance="full"}', value: 1}
          - {labels: '{alertname="PeersampleFloorTooLow", instance="low"}', value: 1}
          - {labels: '{alertname="PeersampleFloorTooHigh", instance="high"}', value: 1}
          - {labels: '{alertname="PeersampleFlood", instance="flood"}', value: 1}
          - {labels: '{alertname="PeersampleSuddenGrowth", instance="growth"}', value: 1}
          - {labels: '{alertname="PeersampleLargeHolder", instance="holder"}', value: 1}
          - {labels: '{alertname="PeersampleConfirmationLapsed", instance="lapsed"}', value: 1}
          - {labels: '{alertname="PeersampleFileRefused", instance="apart"}', value: 1}
          - {labels: '{alertname="PeersampleVotesMissing", instance="voter"}', value: 1}
          - {labels: '{alertname="PeersampleNotAnswering", instance="mute"}', value: 1}
          - {labels: '{alertname="PeersampleBottleneck", instance="slow"}', value: 1}
