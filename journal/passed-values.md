# What a Python value may become on its way

**The problem.** Fields, calls between functions and clients each had their own check. `Declined` arrived as `Approved` ([W52](bugs/W52.md)), and a refund as a charge ([W53](bugs/W53.md)).

**The choice.** The sender decodes its own JSON with the receiver's type, and compares. What remained was how strict to be.

| option | verdict |
|---|---|
| Look only for lost parts, as before. | It cannot see a changed class. |
| Demand identical values, as a field does. | It refuses a list for a tuple and a `dict` for a record, which the guide allows and which lose nothing. |
| Send the class beside the value. | Timers, request IDs and other languages' clients all depend on the plain JSON. |
| **Identical, but plain data may take the declared class.** | Chosen. |

**What we got wrong.** The first version refused three things that the guide had promised, and that change no content. They pass again:

- A `datetime` with a `ZoneInfo`. It arrives with the same time and offset, and the guide says to pass the zone's name.
- A tuple, or a subclass of one of JSON's classes, where the type says `Any`.
- A subclass as a result for a client. Its JSON has every member, and to abort would have broken programs whose callers use only HTTP.

A subclass as an argument stays refused. It is not equal to what arrives, and `isinstance` would silently take the other branch.

That version also paired a set's items by search when their JSON had changed. One test of 20,000 nested sets then took minutes. Each item is now decoded by itself and looked up.

## Between functions, nothing is converted

Three rounds of checks kept finding values that the walk let change, each at a place where it allowed a difference. So the second option above now holds between functions: the sender compares as a field does, and refuses any difference but a number's class.

| place | rule | why |
|---|---|---|
| a function's arguments for a call, a timer, a job or an action, and a result for a function | identical | Both ends are Python, so the author can always pass the declared class. That now includes a function that declares no result, whose `Decimal` used to arrive as text. |
| a call through `self` | the value itself, or a refusal | A mutable value is never copied now, so the watch for changes to copies is gone ([L41](bugs/L41.md)). |
| a client's arguments | plain data may take the declared class | A client that had to turn its `dict` into a record would write that record's defaults too, and its repeat of a stored call would get `id_reused`. |
| an action's result | the same | The action has had its effect. |

So the walk stays, for those two. A `ZoneInfo` is refused wherever a typed Python value is sent ([K14](bugs/K14-python.md)). A client can still repeat such a call, since the same time with a fixed offset has the same JSON.

**A model's `Decimal`** ([W155](bugs/W155.md)). We meant to refuse second names at load, but Pydantic's `by_name` gives every aliased member one, and a validator can move a number anywhere.
So the gateway no longer asks where a number goes. If any model has a `Decimal`, it rejects every number that a `float` would round. That refuses a 17-digit spelling of `0.1` for a `float` beside it.

**A pattern's `$`.** msgspec reads the hints of a record's members itself, so the pattern cannot be replaced. A string that ends in a newline is checked again, with `\Z` for each `$`.
Refusing `$` at load would have been simpler, but `\Z` means nothing in the OpenAPI document. Pydantic's own engine is right already, and a pattern that it would leave to `re` is refused at load.
