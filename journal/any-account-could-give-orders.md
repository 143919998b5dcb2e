# Any account on a command node's host could give orders

- **Found by:** a model that did not write the code, in the list of warnings that stood in for a safe default.
- **How it showed:** With the default configuration, any local account could post orders, stand-downs and safety zones to the loopback API.
- **Cause:** Loopback counted as the operator.
- **Fix:** Without a token, a node with the command role asks the kernel (`sock_diag`) who owns the client's socket. Any account but its own and root can only read and raise an emergency.
  A closed socket reads as root's, so it counts as nobody's. The log, the status and the refusal name the rule.
- **Tests:** `other_account_of_a_command_node_can_only_raise_an_emergency`, whose foreign requests need root, and `only_an_open_client_has_an_account`.
- **Cost:** The staff of a command node that runs as a service need `api.token_file`, and so does a kernel without `CONFIG_INET_DIAG`.
- **Not done:** A token by default would stand between a crew and its SOS, so a node without the role still takes its own messages from any account.
