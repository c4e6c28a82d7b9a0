# The TypeScript client and the load tool

## Types come from OpenAPI

Both languages already produce an OpenAPI document, so the generator needs nothing from the runtime. We considered two libraries. `openapi-typescript` describes HTTP paths, which the client does not use, and needs TypeScript 5 at run time.
`json-schema-to-typescript` compiles only the schemas, so we use that. The generated module has types and a list of the read-only functions, and no code. A proxy supplies the methods.

## Integers

`JSON.parse` silently rounds integers beyond 2^53, which is not acceptable for a balance. Making every integer a `bigint` would be exact, but awkward for the great majority that are small.
So a reply with 16 digits in a row goes through an exact parser, and only integers that do not fit become `bigint`. The generated types say `number` unless the user asks for `--bigint`.
An unexpected `bigint` then makes arithmetic throw, which is better than a wrong sum.

## The load tool does not share Larkspur's generator

`larkspur bench` has its own HTTP code and a packed history, so that it can send a million calls a second, and its checker is a model of Larkspur. Making that general would have tied a user's tool to the benchmark.
`epochwright-load` uses the public client instead, so it measures what a user's own program would see. The two share only the code that draws charts.

A template is filled in as text before it is parsed as JSON. One placeholder syntax therefore serves for keys, strings and numbers. Each call is a function of the seed and its number, so the tool can send every call a second time without keeping it.

The client hides `retry` replies, so the tool cannot count them. They show as latency.
