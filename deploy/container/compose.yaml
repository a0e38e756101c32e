# A test network on one machine: four validators, a gateway and an indexer. Its money is worthless, and every container
# can read every key. docs/releases.md says how to pay on it.
name: lantern

x-lantern: &lantern
  image: lantern-pay:latest
  # Only `scripts/package` makes this image. One of that name in a registry would be a stranger's.
  pull_policy: never
  # A validator's first start needs the word that `lantern init` left in its witness, from another container.
  volumes: [data:/var/lib/lantern, witnesses:/run/lantern]
  environment:
    LANTERN_NETWORK: testnet/network

x-server: &server
  <<: *lantern
  depends_on:
    found: { condition: service_completed_successfully }

services:
  found:
    <<: *lantern
    entrypoint: /usr/share/lantern/found-test-network testnet

  validator-1:
    <<: *server
    command: validator --config testnet/validator-1/validator.toml
  validator-2:
    <<: *server
    command: validator --config testnet/validator-2/validator.toml
  validator-3:
    <<: *server
    command: validator --config testnet/validator-3/validator.toml
  validator-4:
    <<: *server
    command: validator --config testnet/validator-4/validator.toml

  gateway:
    <<: *server
    command: gateway --config testnet/gateway.toml
    ports: ["127.0.0.1:7368:7368"]

  indexer:
    <<: *server
    command: indexer --data testnet/history --listen 0.0.0.0:7404
    ports: ["127.0.0.1:7404:7404"]

  # For `docker compose run --rm lantern COMMAND`. The profile keeps `up` from starting it.
  lantern:
    <<: *lantern
    profiles: [commands]

volumes:
  data:
  witnesses:
