# A manual of eight pages

## Problem

At b3da1c1 the manual had 39,000 words in 21 pages. Each page was written to stand alone, so ten of them defined a prefix, and a change to one rule needed several edits.
The Debian package had 28 links to files that it did not hold.

## Options

| Option | Verdict |
|---|---|
| Shorten each page | Not tried. It keeps the repeats, and tempts the writer into riddles |
| **One page for each reader's job, and links for the rest** | Chosen. With the lab's pages moved to the lab, the other sixteen became eight, of about 13,400 words |
| Generate the reference from the code | Not built. `--help`, the proto and `/metrics` already are that, so the page names each thing and points to them |

Three kinds of text left the manual. The keys of the census's JSON are in the proto. The tables of advice repeated what `status` and `census` print. And measured figures are now only in the results.

For the package, links that leave the manual become text that names the file. Shipping their targets would have brought in the lab, the journal and the examples, and a link to a website would not match the installed version.

## Checks

Every name in backticks on the old pages was looked for on the new ones, and then in `--help`, `go doc` and the proto. That found what the first draft had lost:
the alerts' full names, the health services, and how to regenerate the API. The runbook's commands were cut from the page and run on 20 daemons, and the guide's Go was compiled.
Those were done once. Tests hold only the links, the settings' names and the protocol's page to the code.

## The price

A volunteer now meets "prefix" and "floor" with a link in place of a definition. The protocol's page is a quarter of the manual, and could not shrink: a second node is written from it.
