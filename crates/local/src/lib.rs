//! A cluster on one machine, Kafka and Ceph included.
