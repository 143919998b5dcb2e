"""Two radio nets, which gateways and hubs join."""
