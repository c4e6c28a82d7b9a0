# Work that is in the history, and not in the product

Each of these was merged without its changes. `git log --first-parent COMMIT` shows its commits, which can be picked onto the present code.

| commit | what it has | state |
|---|---|---|
| a7edb1ff | A variable that sets [the number of steps](three-steps.md). | For measuring. |
| a2986bc5 | Three changes that [did not make a step cheaper](three-steps.md#what-did-not-make-a-step-cheaper), a switch for each, and their benchmark. | For measuring. |
| 028294b8 | Switches for [the changes to the log](a-cut-through-the-log.md). | For measuring. |
| b5656cd8, 045fffef | Switches for [the changes to the messages](messages.md), and spokes that do not read the control log. | For measuring. |
| 0954c94b | A draft of handovers in place of the relief. | [Replaced](no-relief.md). |
| b1b40853 | The crude handovers that [tested the premise](quiet-owners.md). | Replaced. |
| fb34fbe1 | A switch for each change [on the way in and out](way-in-and-out.md). | For measuring. |
| 3abfe7ae | One way for a gateway to space and repeat appends. | [It fails two tests](one-log.md#the-gateways-two-ways-to-append-tried-and-not-removed). |
| 11a5ebf5 | [Forecasts](forecasts.md) for which a second run finds out whether a call aborts. | Replaced. |
| fee5e37a, bb69ca98 | Switches for [the way of a cut's parts](outputs-to-followers.md). | For measuring. |
| f18a4caf, 63bdf790, 4a67bdff | Switches for [the changes to the steps](own-cores.md), and a hand-out in one hop. | For measuring. |
