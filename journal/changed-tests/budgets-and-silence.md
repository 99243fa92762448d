# Tests changed for the budgets and the limit on silence

Only their set-up has changed, and no assertion.

| Test | Change |
|---|---|
| `TestPageShowsTheStateAndKeepsTextAsText`, `TestABrowserShowsTheProviderAndTheLoudSender` | They get the page from `pageHandler`, since the method `page` now returns its bytes |
| `TestTheStockLeavesTimeToDial` | Its pipe has a watch, as each paced one now does |
