/** Every time and size that the client chooses for itself. Times are in milliseconds. */
export const TUNING = {
  /** Well under a gateway's limits of 10,000 lines and 64 MiB, so that replies start early. */
  batchCalls: 1000,
  /** Under the 1 MiB to which nginx limits a request by default. A larger call is sent alone. */
  batchBytes: 1_000_000,
  /** Further calls wait in the client, so that a burst does not open a connection for each batch. */
  batchesInFlight: 64,
  /** After this long one more batch leaves all the same, so that late replies hold up no other call. */
  slotWait: 100,
  /** How long a call waits for others to share its batch, while another batch is in flight. */
  linger: 1,
  /** A reply that is this late makes the client check the gateway's health. */
  lateReply: 150,
  /** The same for an event stream, which has a heartbeat twice a second. */
  lateEvent: 2000,
  /** The same for watches, which have a heartbeat every five seconds. */
  lateWatch: 6000,
  /** A watch's value that is older than one of the client's calls is usually replaced within this time. */
  watchReplacement: 50,
  /** A gateway is silent if its health check takes this much longer than another gateway's. */
  healthMargin: 100,
  /** Sending a call twice is safe, so the first attempt is given up early. */
  firstSilence: 2000,
  /** Later attempts outlast the 5 s in which a live gateway answers every call. */
  laterSilence: 7000,
  /** The bytes a millisecond that a link is taken to carry until it has shown more. */
  slowestLink: 125,
  /** Uploads of this many bytes get no extra time: the slowest link carries them within the timeouts. */
  promptBytes: 250_000,
  /** A link that is full of uploads delays health checks, so a large upload outlasts bad ones for this long. */
  uploadGrace: 3000,
  /** How long a gateway that failed is avoided, while there are others. */
  avoidFailed: 5000,
  /** The pause before a retry doubles from the first of these to the second. */
  firstPause: 10,
  maxPause: 1000,
  /** After `overloaded`, it has doubled at least this often. A call keeps its place meanwhile. */
  doublingsInOverload: 5,
} as const;
