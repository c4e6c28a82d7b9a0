// The fans' page. It talks only to the issuer and to the gateways.

import { Client } from "epochwright";
import { UserManager } from "oidc-client-ts";

const settings = await (await fetch("settings.json")).json();
const { gateways, show } = settings;
const $ = (id) => document.getElementById(id);
const make = (tag, properties) => Object.assign(document.createElement(tag), properties);
const say = (text) => ($("status").textContent = text);
const complain = (error) => say(error.message);
addEventListener("unhandledrejection", ({ reason }) => complain(reason));

const issuer = new UserManager({
  authority: settings.issuer,
  client_id: settings.clientId,
  redirect_uri: location.origin + location.pathname,
  automaticSilentRenew: false,
});
if (new URLSearchParams(location.search).has("state")) {
  await issuer.signinRedirectCallback().catch(complain);
  history.replaceState(null, "", location.pathname);
}
const user = await issuer.getUser();
const fan = user?.profile.sub;
// The client asks again only when a gateway has refused the last token.
const unused = [user?.access_token];
const token = async () => unused.pop() ?? (await issuer.signinSilent()).access_token;
const client = new Client({ gateways, token: user ? token : undefined });

$("show").textContent = show;
$("fan").textContent = fan ?? "";
Object.assign($("sign"), {
  hidden: false,
  textContent: user ? "Sign out" : "Sign in",
  onclick: () => (user ? issuer.removeUser().then(() => location.reload()) : issuer.signinRedirect()),
});

const terms = await client.read("show", show, "terms");
$("price").textContent = `$${(terms.price / 100).toFixed(2)} a seat, up to ${terms.limit}`;
const numbers = (count) => Array.from({ length: count }, (_, index) => index + 1);
$("section").append(...numbers(terms.sections).map((number) => new Option(number)));

const chosen = () => [...$("seats").querySelectorAll("[aria-pressed=true]")];
let leaving = new AbortController();

async function showSection() {
  leaving.abort();
  leaving = new AbortController();
  const seats = numbers(terms.seats_per_section).map((number) =>
    make("button", {
      textContent: number,
      ariaLabel: `Seat ${number}`,
      disabled: true,
      onclick: ({ target }) => (target.ariaPressed = String(target.ariaPressed !== "true")),
    }),
  );
  $("seats").replaceChildren(...seats);
  const section = client.watch("section", `${show}/${$("section").value}`);
  for await (const list of section.map({}, { signal: leaving.signal })) {
    const taken = new Set(list);
    for (const [index, seat] of seats.entries()) {
      seat.disabled = taken.has(index + 1);
      if (seat.disabled) seat.ariaPressed = "false";
    }
  }
}

async function showTickets() {
  for await (const receipts of client.watch("fan", fan).my_tickets()) {
    const line = (it) => `${it.show}, section ${it.section}, seats ${it.seats.join(", ")}`;
    $("tickets").replaceChildren(...receipts.map((it) => make("li", { textContent: line(it) })));
  }
}

async function buy(card) {
  const seats = chosen().map((seat) => Number(seat.textContent));
  if (seats.length === 0) return say("Choose your seats first.");
  say("Paying…");
  const section = Number($("section").value);
  const { order } = await client.entity("fan", fan).reserve({ show, section, seats });
  await client.entity("order", order).pay({ card });
  for await (const progress of client.watch("order", order).progress()) {
    if (progress === "paying") continue;
    if (progress === "held") await client.entity("order", order).abandon();
    return say(progress === "confirmed" ? "The seats are yours." : "The payment failed.");
  }
}

$("section").onchange = showSection;
$("purchase").onsubmit = (event) => {
  event.preventDefault();
  buy(event.target.card.value);
};
$("purchase").hidden = $("mine").hidden = !user;
showSection();
if (user) showTickets();
