# The guide's snippets exit when their daemon restarts

Fixed. Found by a tester of the clients.

## How it showed

The Go snippets for `Polls` and `AnswerQueries` returned at any error, and so did the TypeScript one. With a daemon that is each restart. The guide also left out two import paths, the closing of the server, and what a TypeScript project needs to compile against the package.

## Fix

The snippets call again, unless the error is one that can't pass, and an absence ends the streak. The missing steps are there.

A loop inside the clients was not added: an application must hear that it has no polls.

## Tests

`TestTheGuidesVoterOutlastsItsDaemonsRestarts` runs the Go snippets, and checks that they are the guide's word for word. The TypeScript snippet has the loop of voter.ts, and has no test of its own.

## Cost

Twelve lines of the guide.
