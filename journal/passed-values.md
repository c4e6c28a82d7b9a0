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
