# H29: a broker that refused connections was fenced only once

**How it showed.** A firewall rejected connections to one broker. The watchdog fenced it, but after another broker's restart Kafka elected it again, and nothing committed.

**Cause.** A peer's watchdog acts only when a broker stops answering. The broker's own watchdog acts whenever it leads, but took a refusal for a sign that it could be reached.

**Fix.** A broker that refuses both peers counts as unreachable.

**Test.** `a_broker_that_refuses_both_peers_is_not_reached`, in `testing/infra/src/kafka/watchdog.rs`.

**Cost.** None.

**Attacked.** An independent check tried to find a healthy broker that this would fence, only by reading. A broker that is starting refuses connections too, but it is fenced only if it leads.
