"""A black-box check of Kedge's promises: clients record, faults strike, a judge compares."""
