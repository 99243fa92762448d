# A caller of the metrics port exhausted the daemon's memory

Fixed in b590f40. Found by a tester of the API and its clients.

## How it showed

30 HTTP/2 connections asked for `/metrics` 280 times each and read nothing. The daemon went from 20 to 302 MiB.

## Cause

The port bounded connections, and spoke HTTP/2, in which a connection has many calls.

## Fix

The port serves one call of HTTP/1.1 on each connection. The peak is 23 MiB.

## Test

`TestStrangersGetOneCallOnAConnection`.

## Cost

A connection for each scrape. A scraper that insists on HTTP/2 without TLS is refused.
