// Signing in, calling a function and looking up a request.

import { byId, element, request } from "./page.js";

const EXAMPLES = { integer: 0, number: 0, string: "", boolean: false, array: [], object: {} };

/** By name: the path, whether it only reads, and arguments to start from. */
const functions = new Map();
const [call, lookup] = [byId("call").elements, byId("lookup").elements];
/** A call whose outcome is not known. Sending the same again must use the same ID. */
let unknown;

function onSubmit(id, act) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    act(event.target.elements);
  });
}

/** Shows the reply as it came, since parsing would round its large integers. Says if it is final. */
async function showReply(output, sending) {
  output.value = "…";
  const response = await sending.catch(() => undefined);
  output.value = response ? await response.text() : "No answer. It is safe to send the same again.";
  output.className = response?.ok ? "" : "bad";
  return response !== undefined && response.status !== 503;
}

async function listFunctions() {
  const response = await request("/v1/openapi.json");
  if (!response.ok) return;
  for (const [path, { post }] of Object.entries((await response.json()).paths)) {
    if (!path.startsWith("/v1/call/")) continue;
    const { properties = {} } = post.requestBody.content["application/json"].schema;
    const example = Object.entries(properties).map(([name, { type }]) => [name, EXAMPLES[type] ?? null]);
    const isRead = post["x-read-only"];
    const to = isRead ? path.replace("/v1/call/", "/v1/read/") : path;
    functions.set(post.operationId, { path: to, isRead, example: JSON.stringify(Object.fromEntries(example)) });
  }
  call.function.replaceChildren(...[...functions.keys()].map((name) => element("option", {}, name)));
  call.function.dispatchEvent(new Event("change"));
}

call.function.addEventListener("change", () => {
  call.arguments.value = functions.get(call.function.value)?.example ?? "{}";
});

onSubmit("sign-in", ({ token }) => {
  sessionStorage.setItem("token", token.value);
  listFunctions();
});

onSubmit("call", async () => {
  const path = functions.get(call.function.value).path.replace("{key}", encodeURIComponent(call.key.value));
  const body = call.arguments.value;
  if (functions.get(call.function.value).isRead) return showReply(call.reply, request(path, { method: "POST", body }));
  if (unknown?.path !== path || unknown.body !== body) {
    unknown = { path, body, id: `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}` };
  }
  lookup.request.value = unknown.id;
  const sending = request(path, { method: "POST", headers: { "Idempotency-Key": unknown.id }, body });
  if (await showReply(call.reply, sending)) unknown = undefined;
});

onSubmit("lookup", () => showReply(lookup.reply, request(`/v1/requests/${encodeURIComponent(lookup.request.value)}`)));

listFunctions();
