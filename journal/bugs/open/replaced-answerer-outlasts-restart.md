# An answerer that is replaced just before its daemon restarts votes on

Open. It is what [the fix for replaced answerers](../closed/replaced-answerer-votes-on.md#cost) leaves.

## How it shows

A confirmed `SetReply` replaces an application that is paused or cut off. The daemon restarts before that application has heard. It then goes on, beside any successor, until the next reply is set. An application that makes a new client for each try does so even without a restart.

## Cause

A daemon saves no terms, so it can't tell a replaced answerer of its last run from the rightful one, which must outlast a restart. A new client has no term, and begins with a clear.

## What to try

Save the term. A voter sets a reply several times a second, so only a reply that ends an answerer should be saved. That has not been built.

## Test

`TestAnAnswererThatIsReplacedJustBeforeARestartGoesOn`.
