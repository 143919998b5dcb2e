//! What `authority perimeter` signs, and the memory that a file can take.

use serde_json::json;

use crate::Workspace;

#[test]
fn every_signed_shape_is_listed() {
    let workspace = Workspace::with_authority();
    let features = [("Main", -121.0), ("Spot 1", -121.1)].map(|(label, west)| {
        let ring = [
            [west, 39.0],
            [west + 0.01, 39.0],
            [west + 0.01, 39.01],
            [west, 39.01],
        ];
        json!({"type": "Feature", "properties": {"IncidentName": "Oak", "Label": label},
            "geometry": {"type": "Polygon", "coordinates": [ring]}})
    });
    let file = json!({"type": "FeatureCollection", "features": features});
    workspace.write_file("oak.geojson", file.to_string());
    for command in ["authority perimeter ca", "inspect perimeter"] {
        let text = workspace.run_command(0, &format!("{command} oak.geojson"));
        let text = text.replace('\\', "");
        for shape in [
            r#""Oak" "Main" at 39.005,-120.995, 237.6 acres"#,
            r#""Oak" "Spot 1" at 39.005,-121.095, 237.6 acres"#,
        ] {
            assert!(text.contains(shape), "{text}");
        }
    }
}

/// Each file has 16 MB, and took over 256 MiB or the whole stack as a tree.
#[test]
fn file_of_many_small_items_is_read_within_a_memory_limit() {
    let workspace = Workspace::with_authority();
    let placemark = "<Placemark><Polygon><LinearRing><coordinates>-121,39 -120.9,39 -120.9,39.1\
        </coordinates></LinearRing></Polygon></Placemark>";
    let polygon = r#""type":"Polygon","coordinates":[[[-121,39],[-120.9,39],[-120.9,39.1]]]"#;
    let repeat_item = |item: &str| item.repeat(16_000_000 / item.len());
    for (text, expected_status, expected_text) in [
        (
            format!("<kml>{}{placemark}</kml>", repeat_item("<a/>")),
            0,
            "acres",
        ),
        (format!("<kml>{}", repeat_item("<a>")), 2, "nested elements"),
        (
            format!(r#"{{{polygon},"other":[{}0]}}"#, repeat_item(r#"{"a":0},"#)),
            0,
            "acres",
        ),
        (
            format!(r#"{{{polygon},"crs":[{}0]}}"#, repeat_item("[0],")),
            2,
            "one member",
        ),
    ] {
        workspace.write_file("fire", text);
        let command = "inspect perimeter fire";
        let text = workspace.run_limited_command("-d 262144 -c 0", expected_status, command);
        assert!(text.contains(expected_text), "{text}");
    }
}
