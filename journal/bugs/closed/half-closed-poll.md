# A running daemon said that it was stopping

Fixed in 67535c5. Found by a tester of the API and its clients.

## How it showed

A caller sent a `Poll` and closed its sending side, as socat does. It got `unavailable`, "the daemon is stopping".

## Cause

net/http cancels a call at the end of the input, and the server took any cancellation that a client could read for its own.

## Fix

On a Unix socket the call goes on until the kernel says that the client has left, so it gets its votes. TCP can't tell, and there the call ends with `canceled`. Only a server that is stopping says so.

## Test

`TestCallerThatHasOnlyFinishedSendingIsServedOrToldWhyNot`.

## Cost

A context for each call over HTTP/1.1. A half-closed caller that then leaves is noticed within 250 ms.

## What failed, or was not built

At first only calls that change something ignored the cancellation. Connect checks it before the handler runs, so they failed now and then.
