# A whole cluster on one Docker host, for development: Kafka, an S3 store, and every role.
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

x-kafka: &kafka
  image: apache/kafka:4.4.0
  restart: unless-stopped

x-kafka-settings: &kafka-settings
  CLUSTER_ID: ZXBvY2h3cmlnaHQtZGV2MQ
  KAFKA_HEAP_OPTS: -Xmx1g
  KAFKA_PROCESS_ROLES: broker,controller
  KAFKA_LISTENERS: PLAINTEXT://:9092,CONTROLLER://:9093
  KAFKA_CONTROLLER_LISTENER_NAMES: CONTROLLER
  KAFKA_CONTROLLER_QUORUM_VOTERS: 1@kafka-1:9093,2@kafka-2:9093,3@kafka-3:9093
  KAFKA_LOG_DIRS: /var/lib/kafka/data
  KAFKA_AUTO_CREATE_TOPICS_ENABLE: "false"
  # With Kafka's defaults, a frozen broker stops commits for over a minute.
  KAFKA_BROKER_SESSION_TIMEOUT_MS: "2000"
  KAFKA_BROKER_HEARTBEAT_INTERVAL_MS: "400"
  KAFKA_CONTROLLER_QUORUM_FETCH_TIMEOUT_MS: "1000"
  KAFKA_CONTROLLER_QUORUM_REQUEST_TIMEOUT_MS: "700"
  KAFKA_REPLICA_LAG_TIME_MAX_MS: "2000"
  KAFKA_REPLICA_FETCH_WAIT_MAX_MS: "100"
  KAFKA_AUTO_LEADER_REBALANCE_ENABLE: "false"

services:
  gateway:
    <<: *node
    build:
      context: ..
      dockerfile: deploy/Dockerfile
    ports: ["127.0.0.1:7400:7400"]
    command:
      - gateway
      - --listen=0.0.0.0:7400
      - --behind-loopback
      - &store --store=s3://development?endpoint=http://store:7070
      - &log --log=kafka://kafka-1:9092,kafka-2:9092,kafka-3:9092/development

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

  kafka-1:
    <<: *kafka
    environment:
      <<: *kafka-settings
      KAFKA_NODE_ID: "1"
      KAFKA_ADVERTISED_LISTENERS: PLAINTEXT://kafka-1:9092
    volumes: ["kafka-1:/var/lib/kafka/data"]

  kafka-2:
    <<: *kafka
    environment:
      <<: *kafka-settings
      KAFKA_NODE_ID: "2"
      KAFKA_ADVERTISED_LISTENERS: PLAINTEXT://kafka-2:9092
    volumes: ["kafka-2:/var/lib/kafka/data"]

  kafka-3:
    <<: *kafka
    environment:
      <<: *kafka-settings
      KAFKA_NODE_ID: "3"
      KAFKA_ADVERTISED_LISTENERS: PLAINTEXT://kafka-3:9092
    volumes: ["kafka-3:/var/lib/kafka/data"]

volumes:
  store:
  kafka-1:
  kafka-2:
  kafka-3:
