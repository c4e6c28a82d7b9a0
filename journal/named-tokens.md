# Named tokens, and renewing without a restart

## The problem

A cluster had one token for all its callers, and changing it or a certificate meant restarting every node. Renewing certificates took three rolling restarts, because the authority's key was thrown away.

## Where the tokens are kept

| option | for | against |
|---|---|---|
| in the control log | One command reaches every gateway. | Every checkpoint's cut would have to repeat them, and nobody could revoke a token while the log is down. Restoring a backup would bring revoked tokens back. |
| signed tokens that carry their limits | Adding one needs no distribution. | Revoking one needs a list that is distributed anyway. |
| a file in the credentials folder | It travels as certificates already do, such as in a Kubernetes Secret. One reloading mechanism serves both. | The operator has to distribute it, and gateways can disagree for a while. |

We chose the file. It holds only hashes. If it is damaged, a running gateway keeps the last good version, and a starting one refuses to start. Revoking the last named token never opens a gateway, because the two built-in tokens remain.

## Request IDs

Giving each token its own namespace of IDs would isolate callers without any setting. But a caller whose token is replaced between two attempts would then be charged twice. So there is one namespace, and a token can be confined to a prefix.

A confined token makes every client's generated IDs wrong. We first meant to add a prefix option to each of the three clients, the command line and the load tool. Instead the token's text starts with `ids~PREFIX~`, and clients read it from there.
The gateway trusts only its own file, so editing that text just makes the token invalid.

A stored reply does not record which function gave it. A token that is limited to some functions could therefore have read other functions' results by looking up their IDs. Such a token may look up only the IDs under a prefix of its own.

## Renewing

The authority's key is now kept, in a subfolder that nodes do not need. A renewal signs the same keys again. So only the two certificates change, and no node can see a key and a certificate that do not match.
