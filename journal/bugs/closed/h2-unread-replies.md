# Unread HTTP/2 replies escaped the limit on calls

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

123 connections with 280 small calls each, and no window for the replies, took the daemon to 604 MiB.

## Cause

A small reply fits net/http's buffer. The handler returned and gave up its place, and net/http then waited for the client, uncounted. Refusals did the same.

## Fix

A call flushes while it has its place. Refusals have a room of their own, and a call that finds none there either is reset. With 200 connections the peak is 69 MiB.

## Test

`TestUnreadRepliesAreBounded`.

## Cost

An empty last frame for each plain call over HTTP/2, and no `Content-Length`. A process with 192 unread refusals gets resets in place of `resource_exhausted`.

## What failed, or was not built

A first test measured the daemon's memory, and passed without the fix. The one that stays counts goroutines.
