"""An upgrade of a running fleet from the previous release."""
