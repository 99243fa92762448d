# The Go client's Close does not end calls that are under way

Fixed. Found by a tester of the clients.

## How it showed

With its daemon paused, an application's calls had not returned 20 s after `Close`.

## Cause

Only streams watched for `Close`.

## Fix

Every call and wait does, and none returns nil afterwards.

## Test

`TestCloseEndsEveryCall`.

## Cost

A context for each call.
