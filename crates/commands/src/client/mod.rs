//! Commands that call a running service, through the same client that banks use.

mod accounts;
mod apply;
mod banks;
mod changes;
pub mod connection;
mod console;
pub mod day;
mod decide;
mod follow;
mod gateway;
mod keeper_health;
mod keepers;
mod keys;
mod machines;
mod messages;
mod nodes;
mod pay;
mod payment;
pub mod policy;
mod recoveries;
pub mod rows;
mod site_losses;
mod spares;
mod spool;
mod statement;
mod status;
mod survey;
pub mod table;
mod targets;
mod transactions;
mod verdict;
mod waits;
mod wrong_time;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say whether the service takes payments, and show how each node is
    Status(status::Status),
    /// Show the status and the day's positions in a browser
    Console(console::Console),
    /// Open accounts (operator)
    OpenAccounts(accounts::OpenAccounts),
    /// Change accounts' credit limits, or freeze them (operator)
    ChangeAccounts(accounts::ChangeAccounts),
    /// Make a payment, or a file of them (bank)
    Pay(Box<pay::Pay>),
    /// Show the payment with an id, or cancel the id (bank)
    Payment(payment::Payment),
    /// Confirm or refuse holds (bank)
    Decide(decide::Decide),
    /// Take a bank's JSON or ISO 20022 over HTTP, and sign, follow and retry for it (bank)
    Gateway(gateway::Gateway),
    /// Show an account and its balance
    Balance(accounts::Balance),
    /// List accounts in order of id
    Accounts(accounts::Accounts),
    /// Show an account's opening balance, each movement, and its closing balance
    Statement(statement::Statement),
    /// Show the business date and when it ends; close it, put it off, or report on a closed one
    Day(Box<day::Day>),
    /// List transactions in ledger order
    Transactions(transactions::Transactions),
    /// Show one transaction
    Transaction(transactions::Transaction),
    /// Save a transaction's receipt
    Receipt(transactions::Receipt),
    /// List the service's recoveries, and any loss that one accepted
    Recoveries(recoveries::Recoveries),
    /// Say that this bank has undone what it read of an accepted loss (bank)
    Acknowledge(recoveries::Acknowledge),
    /// Keep the service's certificate and its replicas' URLs current through recoveries
    Follow(follow::Follow),
    /// List the banks, keys and nodes that the service knows (operator)
    Directory(status::Directory),
    /// Make the service's nodes and settings match cluster.toml (operator)
    Apply(apply::Apply),
    /// Add banks, and stop or resume their payments
    #[command(subcommand)]
    Bank(banks::Bank),
    /// Make, add, rotate and revoke keys
    #[command(subcommand)]
    Key(keys::Key),
    /// Add, remove and replace replicas (operator)
    #[command(subcommand)]
    Replica(nodes::Replica),
    /// List prepared machines as spares, or take them off (operator)
    #[command(subcommand)]
    Spare(spares::Spare),
    /// Add and remove keepers (operator)
    #[command(subcommand)]
    Keeper(keepers::Keeper),
    /// Show or change the sites, the rules for recoveries, the caps on credit and the day's end (operator)
    Policy(policy::Policy),
    /// Admit and revoke mirrors (operator)
    #[command(subcommand)]
    Mirror(nodes::Mirror),
    /// Print the OpenAPI description of the HTTPS API
    Openapi,
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        crate::block_on(async {
            match self {
                Self::Status(command) => command.run(out).await,
                Self::Console(command) => command.run(out).await,
                Self::OpenAccounts(command) => command.run(out).await,
                Self::ChangeAccounts(command) => command.run(out).await,
                Self::Accounts(command) => command.run(out).await,
                Self::Transaction(command) => command.run(out).await,
                Self::Recoveries(command) => command.run(out).await,
                Self::Acknowledge(command) => command.run(out).await,
                Self::Follow(command) => command.run(out).await,
                Self::Statement(command) => command.run(out).await,
                Self::Day(command) => command.run(out).await,
                Self::Pay(command) => command.run(out).await,
                Self::Payment(command) => command.run(out).await,
                Self::Decide(command) => command.run(out).await,
                Self::Gateway(command) => command.run(out).await,
                Self::Balance(command) => command.run(out).await,
                Self::Transactions(command) => command.run(out).await,
                Self::Receipt(command) => command.run(out).await,
                Self::Directory(command) => command.run(out).await,
                Self::Apply(command) => command.run(out).await,
                Self::Bank(command) => command.run(out).await,
                Self::Key(command) => command.run(out).await,
                Self::Replica(command) => command.run(out).await,
                Self::Spare(command) => command.run(out).await,
                Self::Keeper(command) => command.run(out).await,
                Self::Policy(command) => command.run(out).await,
                Self::Mirror(command) => command.run(out).await,
                Self::Openapi => {
                    let description = kedge_api::openapi();
                    out.print(&description, format!("{description:#}"))
                }
            }
        })
    }
}
