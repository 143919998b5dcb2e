//! The error with which each module refuses a value of its own table in the configuration.

/// A value that has the right type, and that no node starts with.
#[derive(Debug)]
pub(crate) struct SettingError {
    /// As in `api.alerts.crew_overdue_s`.
    pub key_path: String,
    pub message: String,
}

impl SettingError {
    /// For a table whose type also serves under another name.
    pub fn rename_table(self, from: &str, to: &str) -> Self {
        Self {
            key_path: self.key_path.replace(from, to),
            message: self.message.replace(from, to),
        }
    }
}

impl std::fmt::Display for SettingError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for SettingError {}

/// Returns a `SettingError` for `$key_path` unless `$condition` holds.
macro_rules! ensure_setting {
    ($key_path:literal, $condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::setting::SettingError {
                key_path: $key_path.into(),
                message: format!($($message)+),
            });
        }
    };
}
pub(crate) use ensure_setting;
