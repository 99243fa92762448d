# Put your network's file in ./network/network.toml, and any AS map that it names beside it, readable by all, then:
#   docker compose up -d
#   docker compose exec peersample peersample status
# After replacing that file:
#   docker compose exec peersample peersample reload
# Send no signal through Docker: it then takes the container as stopped by hand, and never restarts it.
services:
  peersample:
    image: peersample
    build:
      context: ../..
      dockerfile: packaging/container/Dockerfile
    # A published port can show every caller as the bridge's gateway, and a
    # node must see its callers' own addresses.
    network_mode: host
    environment:
      PEERSAMPLE_SERVICE_PORT: "9651"
      PEERSAMPLE_METRICS: 127.0.0.1:9946
    volumes:
      # The directory, since a mounted file stays the old one when it is replaced.
      - ./network:/etc/peersample:ro
      - state:/var/lib/peersample
      # An application mounts this volume too, with group_add: ["65532"].
      - api:/run/peersample
    healthcheck: # healthy while it gives samples
      test: [CMD, peersample, status]
      interval: 10s
      start_period: 60s
    restart: unless-stopped
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    mem_limit: 256m

volumes:
  state:
  api:
