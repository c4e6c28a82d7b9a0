// Signing in, calling a function and looking up a request.

import { byId, element, request } from "./page.js";

const EXAMPLES = { integer: 0, number: 0, string: "", boolean: false, array: [], object: {} };

/** By name: its entity type and function, whether it only reads, and arguments to start from. */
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
  const text = await response?.text().catch(() => undefined);
  const outcome = text?.match(/"outcome": ?"(\w+)"/)?.[1];
  output.value = text?.trim() || "No answer. It is safe to send the same again.";
  output.className = outcome === "committed" ? "" : "bad";
  return outcome !== undefined && outcome !== "retry";
}

async function listFunctions() {
  const response = await request("/v1/openapi.json");
  if (!response.ok) return;
  for (const [path, { post }] of Object.entries((await response.json()).paths)) {
    if (!path.startsWith("/v1/call/")) continue;
    const { properties = {} } = post.requestBody.content["application/json"].schema;
    const example = Object.entries(properties).map(([name, { type }]) => [name, EXAMPLES[type] ?? null]);
    const [entity, , name] = path.split("/").slice(3);
    const target = { entity, function: name, read: Boolean(post["x-read-only"]) };
    functions.set(post.operationId, { target, example: JSON.stringify(Object.fromEntries(example)) });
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

// It is sent as a batch, since a browser or a proxy may change a key in a path.
onSubmit("call", async () => {
  const { target } = functions.get(call.function.value);
  const args = call.arguments.value.trim() || "{}";
  try {
    JSON.parse(args);
  } catch (error) {
    return Object.assign(call.reply, { value: `The arguments are not JSON: ${error.message}`, className: "bad" });
  }
  const rest = `"args":${args.replace(/[\r\n]/g, " ")},${JSON.stringify({ ...target, key: call.key.value }).slice(1)}`;
  const id = unknown?.rest === rest ? unknown.id : `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(36)}`;
  if (!target.read) [unknown, lookup.request.value] = [{ rest, id }, id];
  const isFinal = await showReply(call.reply, request("/v1/batch", { method: "POST", body: `{"id":"${id}",${rest}` }));
  if (isFinal && !target.read) unknown = undefined;
});

onSubmit("lookup", () => showReply(lookup.reply, request(`/v1/requests?id=${encodeURIComponent(lookup.request.value)}`)));

listFunctions();
