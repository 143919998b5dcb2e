//! Refuses the keys and values of the scenario format that this version cannot run.

use toml::{Table, Value};

use super::validate::InvalidValue;

const SINGLE_RADIO: &str = "a node has one radio and no backhaul";
const NO_MESSAGES: &str = "nodes send no emergencies or orders";

/// Returns the first such entry of one file.
pub(super) fn find_unsupported(file: &Table) -> Option<InvalidValue> {
    let refuse = |key_path: String, subject: String, reason: &str| {
        let cause = format!("{subject} is not supported: {reason}");
        Some(InvalidValue { key_path, cause })
    };
    let list_items = |key: &str| {
        let items = file.get(key).and_then(Value::as_array);
        items.into_iter().flatten().enumerate()
    };
    if file.contains_key("backhaul") {
        return refuse("backhaul".into(), "[backhaul]".into(), SINGLE_RADIO);
    }
    if list_items("informational").any(|(_, promise)| promise.as_str() == Some("messages")) {
        let subject = "the promise \"messages\"".into();
        return refuse("informational".into(), subject, NO_MESSAGES);
    }
    for (index, group) in list_items("group") {
        if let Some(nets) = group.get("nets")
            && *nets != Value::from(vec![super::MAIN_NET_NAME])
        {
            let subject = format!("nets = {nets}");
            return refuse(format!("group.{index}.nets"), subject, SINGLE_RADIO);
        }
        for (key, reason) in [("backhaul", SINGLE_RADIO), ("role", NO_MESSAGES)] {
            if group.get(key).is_some() {
                return refuse(format!("group.{index}.{key}"), key.into(), reason);
            }
        }
    }
    list_items("event").find_map(|(index, event)| {
        let action = event.get("action")?.as_str()?;
        let reason = match action {
            "backhaul_outage" => SINGLE_RADIO,
            "emergency" | "order" => NO_MESSAGES,
            _ => return None,
        };
        let subject = format!("action {action:?}");
        refuse(format!("event.{index}.action"), subject, reason)
    })
}
