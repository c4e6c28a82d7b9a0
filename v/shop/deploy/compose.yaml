# A whole cluster on one Docker host, for development: a replicated log, an S3 store, and every role.
#
#     docker compose -f deploy/compose.yaml up --build
#     curl localhost:7400/v1/call/wallet/ada/deposit -d '{"amount": 100}'
#
# Do not keep real data in it. It has no credentials, and its store has one copy and does not fsync.

name: epochwright

x-node: &node
  image: ${IMAGE:-larkspur}
  restart: unless-stopped
  environment:
    EPOCHWRIGHT_INSECURE: "1"
    AWS_ACCESS_KEY_ID: development
    AWS_SECRET_ACCESS_KEY: development

x-worker: &worker
  <<: *node
  mem_limit: 2g
  # A worker that is told to stop first hands its partitions over.
  stop_grace_period: 3m

services:
  log-0:
    <<: *node
    build:
      context: ..
      dockerfile: deploy/Dockerfile
    command:
      - log
      - --replica=0
      - --dir=/data/log-0
      - &log-listen --listen=0.0.0.0:7200
      - &replicas --replicas=log-0:7200,log-1:7200,log-2:7200
    # The host's memory outlasts a container, and holds a replica's proof that it has only crashed.
    volumes: ["log-0:/data", &memory "/dev/shm:/dev/shm"]

  log-1:
    <<: *node
    depends_on: [log-0]
    command: [log, --replica=1, --dir=/data/log-1, *log-listen, *replicas]
    volumes: ["log-1:/data", *memory]

  log-2:
    <<: *node
    depends_on: [log-0]
    command: [log, --replica=2, --dir=/data/log-2, *log-listen, *replicas]
    volumes: ["log-2:/data", *memory]

  gateway:
    <<: *node
    depends_on: [log-0]
    ports: ["127.0.0.1:7400:7400"]
    command:
      - gateway
      - --listen=0.0.0.0:7400
      - --behind-loopback
      - &store --store=s3://development?endpoint=http://store:7070
      - &log --log=embedded://log-0:7200,log-1:7200,log-2:7200

  coordinator:
    <<: *node
    depends_on: [gateway]
    command: [coordinator, "--listen=0.0.0.0:7300", --expect-workers=2, *log]

  worker-1:
    <<: *worker
    depends_on: [gateway]
    command:
      - worker
      - --name=worker-1
      - --advertise=worker-1:7500
      - &listen --listen=0.0.0.0:7500
      - &metrics --metrics-listen=0.0.0.0:7600
      - &coordinators --coordinators=coordinator:7300
      - *store
      - &scratch --data-dir=/tmp/worker
      - *log

  worker-2:
    <<: *worker
    depends_on: [gateway]
    command:
      - worker
      - --name=worker-2
      - --advertise=worker-2:7500
      - *listen
      - *metrics
      - *coordinators
      - *store
      - *scratch
      - *log

  # It runs the application's actions, and is idle if there are none. Their secrets go in its environment.
  runner:
    <<: *node
    depends_on: [gateway]
    # A runner that is told to stop first finishes its attempts.
    stop_grace_period: 1m
    command: [runner, "--gateways=http://gateway:7400", *metrics]

  # `restore --until` can go back to any moment of the last hour.
  backup:
    <<: *node
    depends_on: [gateway]
    command: [backup, --follow, --to=/data/backups, --keep-for=1h, *metrics, *store, *log]
    volumes: ["backups:/data"]

  store:
    image: versity/versitygw:v1.8.0
    restart: unless-stopped
    environment:
      ROOT_ACCESS_KEY: development
      ROOT_SECRET_KEY: development
    # Each folder in /data is a bucket.
    entrypoint: [sh, -c, "mkdir -p /data/development && exec versitygw --quiet posix /data"]
    init: true
    volumes: ["store:/data"]

volumes:
  backups:
  store:
  log-0:
  log-1:
  log-2:
