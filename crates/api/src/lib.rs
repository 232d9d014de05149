//! The JSON types of the controller's HTTP API. The `client` feature adds the HTTP client.
//!
//! Every request is idempotent, so a client may repeat it on another controller. A mutation returns
//! once it is committed; [`WaitRequest`] waits for its effect. Requests reject unknown fields and
//! responses tolerate them. Times are milliseconds since the Unix epoch.

/// Defines a fieldless enum whose JSON form and `Display` form are the given strings.
macro_rules! define_string_enum {
    ($(#[$doc:meta])* $name:ident { $($(#[$variant_doc:meta])* $variant:ident = $text:tt,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize, utoipa::ToSchema)]
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $text)] $variant,)*
        }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $text,)*
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(self.as_str())
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                Self::ALL.iter().copied().find(|value| value.as_str() == text).ok_or_else(|| {
                    format!("unknown value {text:?}, expected one of: {}", [$($text),*].join(", "))
                })
            }
        }
    };
}

mod activity;
mod backup;
mod certificate;
#[cfg(feature = "client")]
mod client;
mod cluster;
mod disk;
mod drain;
mod error;
pub mod limits;
mod listing;
mod node;
mod ownership;
mod placement;
mod protection;
mod report;
mod rollout;
mod rollout_settings;
mod snapshot;
mod transfer;
mod volume;
mod waits;

pub use activity::*;
pub use backup::*;
pub use certificate::*;
#[cfg(feature = "client")]
pub use client::{Client, ClientConfig, ClientError, TlsFiles};
pub use cluster::*;
pub use disk::*;
pub use drain::*;
pub use error::*;
pub use listing::*;
pub use node::*;
pub use ownership::*;
pub use placement::*;
pub use protection::*;
pub use report::*;
pub use rollout::*;
pub use rollout_settings::*;
pub use snapshot::*;
pub use transfer::*;
pub use voldrain_types::Role;
pub use voldrain_types::control::HostSecret;
pub use volume::*;
pub use waits::*;
