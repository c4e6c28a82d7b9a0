// What every part of the page uses: requests with the token, and building elements.

export const byId = (id) => document.getElementById(id);

/** Children that are strings become text, never markup: keys and messages come from clients. */
export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export async function request(path, { headers = {}, ...options } = {}) {
  const token = sessionStorage.getItem("token");
  if (token) headers = { ...headers, Authorization: `Bearer ${token}` };
  return fetch(path, { ...options, headers, signal: AbortSignal.timeout(8000) });
}

export const sum = (values) => values.reduce((total, value) => total + value, 0);

export const count = (value) => Math.round(value).toLocaleString("en");

export function duration(seconds) {
  if (seconds < 0.01) return `${+(seconds * 1000).toFixed(1)} ms`;
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  return seconds < 120 ? `${+seconds.toFixed(seconds < 10 ? 1 : 0)} s` : `${Math.round(seconds / 60)} min`;
}
