//! Consensus, disaster recovery, mirrors and the HTTPS API of a Kedge node.
