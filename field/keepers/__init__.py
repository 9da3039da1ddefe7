"""With keepers, nothing that befalls the operator's machines loses a payment."""
