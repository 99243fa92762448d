# Two publishers with one name and hash can never sign

Fixed in 5fedefe. Found by a tester who reran earlier findings.

## How it showed

`sign` accepted a list in which two keys had the same 32-bit hash. Neither could sign after that.

## Cause

A signature names its key by name and hash, and the library refuses an ambiguous one. The list was checked only for repeated keys.

## Fix

Such a list is malformed.

## Test

`TestKeysThatASignatureCannotTellApartAreRefused`.

## Cost

None.
