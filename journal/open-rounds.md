# An open round gives no rest
