//! The shapes of an incident map that are not burned ground, as each tool exports them.

use firemesh_interop::perimeter::{PerimeterFile, Selection};
use serde_json::{Value, json};

use crate::{SQUARE_KML, count_squares, encode_collection, make_feature};

fn encode_features(properties: &[Value]) -> Vec<u8> {
    let features = (properties.iter().zip(0..))
        .map(|(properties, index)| make_feature(properties.clone(), 0.1 * f64::from(index)));
    encode_collection(&Vec::from_iter(features))
}

#[test]
fn shapes_with_different_titles_are_not_one_fire() {
    for key in ["title", "Label", "callsign", "FIRE_NAME", "INCIDENT"] {
        for other in ["Safety Zone 1", "Ranch"] {
            let file = encode_features(&[json!({key: "Oak Ridge perimeter"}), json!({key: other})]);
            let error = count_squares(&file, &[]).unwrap_err();
            assert!(error.contains(&format!("#2 {other:?}")), "{error}");
            assert_eq!(count_squares(&file, &["Oak Ridge perimeter"]), Ok(1.0));
        }
    }
}

#[test]
fn no_selection_makes_another_event_category_burned_ground() {
    let make_properties = |category| json!({"IncidentName": "Oak", "FeatureCategory": category});
    for category in [
        "Temporary Flight Restriction",
        "Safety Zone",
        "Aerial Hazard Area",
        "Retardant Avoidance Area",
        "Closure Area",
        "Evacuation Area",
        "Management Action Point Area",
    ] {
        let file = encode_features(&[make_properties(category)]);
        for selectors in [&[][..], &["Oak"], &["#1"]] {
            let error = count_squares(&file, selectors).unwrap_err();
            assert!(
                error.contains("no fire") && error.contains(category),
                "{error}"
            );
        }
        assert!(PerimeterFile::parse_selection(&file, Selection::All).is_err());

        let file =
            encode_features(&[category, "Wildfire Daily Fire Perimeter"].map(make_properties));
        assert_eq!(count_squares(&file, &["Oak"]), Ok(1.0));
        let merged = PerimeterFile::parse_selection(&file, Selection::All).unwrap();
        assert!(
            !merged
                .compute_burned_area()
                .contains_point(37.005, -119.995)
        );
        assert!(merged.omitted_shapes[0].contains(category));
    }
}

#[test]
fn shape_that_may_be_no_fire_is_selected_only_by_its_number() {
    let perimeter = "Wildfire Daily Fire Perimeter";
    let mut files = Vec::from(
        [
            json!({"title": "Safety Zone 1"}),
            json!({"name": "OAK_TFR"}),
            json!({"IncidentName": "Oak", "Label": "Zona de seguridad 1"}),
            json!({"name": "ÁREA DE EVACUAÇÃO"}),
            json!({"name": "Sperrgebiet Nord"}),
            json!({"name": "Oak Fire EvacuationZones"}),
            json!({"name": "Division A"}),
            json!({"name": "Unburned island"}),
            json!({"name": "Oak", "description": "Use this meadow as the safety zone of the night shift"}),
            json!({"name": "Oak Fire", "zone_status": "Evacuation Order"}),
            json!({"title": "AA", "class": "Assignment"}),
            json!({"IncidentName": "Oak", "Label": "Helibase"}),
            json!({"IncidentName": "Oak", "FeatureCategory": "Other"}),
            json!({"IncidentName": "Oak", "FeatureCategory": perimeter, "DeleteThis": "Yes"}),
            json!({"FeatureCategory": perimeter, "Label": "Safety Zone 1"}),
        ]
        .map(|properties| encode_features(&[properties])),
    );
    let folder = json!({"type": "Feature", "id": "f1", "geometry": null,
        "properties": {"class": "Folder", "title": "Safety Zones"}});
    let shape = make_feature(json!({"title": "Oak", "folderId": "f1"}), 0.0);
    files.push(encode_collection(&[shape, folder]));
    let table = "<description><![CDATA[<table><tr><td>Oak</td></tr><tr bgcolor='#D4E4F3'>\n\
        <td>FeatureCategory</td>\n<td>Other</td></tr></table>]]></description><MultiGeometry>";
    files.push(SQUARE_KML.replace("<MultiGeometry>", table).into());
    let nested = SQUARE_KML
        .replace(
            "<Folder>",
            "<Folder><name>Evacuations</name><Folder><name>East</name>",
        )
        .replace("</Folder>", "</Folder></Folder>");
    files.push(nested.into());
    for file in files {
        let text = String::from_utf8_lossy(&file);
        let error = count_squares(&file, &[]).expect_err(&text);
        assert!(error.contains("--fire '#NUMBER'"), "{error}");
        assert!(count_squares(&file, &["Oak"]).is_err(), "{text}");
        assert!(PerimeterFile::parse_selection(&file, Selection::All).is_err());
        assert_eq!(count_squares(&file, &["#1"]), Ok(1.0));
    }
}

#[test]
#[should_panic(expected = "a safety zone is burned ground")]
fn safety_zone_with_an_unknown_label_is_no_fire() {
    let file = encode_features(&[json!({"name": "Strefa bezpieczeństwa"})]);
    assert!(
        count_squares(&file, &[]).is_err(),
        "a safety zone is burned ground"
    );
}

#[test]
fn fire_is_not_refused_for_the_words_around_it() {
    let prose = "Evacuation orders and road closures remain in effect east of the river";
    for properties in [
        json!({"name": "Camp"}),
        json!({"title": "Division A slopover"}),
        json!({"title": "Oak perimeter", "description": prose}),
        json!({"FIRE_NAME": "OAK", "COMMENTS": prose}),
        json!({"INCIDENT": "Evacuation Creek", "FEATURE_CA": "Wildfire Final Perimeter"}),
        json!({"FeatureCategory": "Prescribed Fire", "FeatureStatus": "Proposed", "DeleteThis": "No"}),
        json!({"FeatureCategory": "IR Heat Perimeter", "Label": "Div A"}),
    ] {
        let file = encode_features(std::slice::from_ref(&properties));
        assert_eq!(count_squares(&file, &[]), Ok(1.0), "{properties}");
    }
}

#[test]
fn kml_text_is_read_with_its_references_and_a_truncated_file_is_refused() {
    let text = SQUARE_KML.replace("Oak", "Ca&#241;on &amp; <![CDATA[<Oak>]]>");
    let file = PerimeterFile::parse(text.as_bytes()).unwrap();
    assert_eq!(file.list_names(), ["Ca\u{f1}on & <Oak>"]);
    let truncated = SQUARE_KML.replace("</Folder></kml>", "");
    let error = count_squares(truncated.as_bytes(), &[]).unwrap_err();
    assert!(error.contains("truncated"), "{error}");
}

#[test]
fn an_agency_or_a_source_makes_no_fire_doubtful() {
    for properties in [
        json!({"IncidentName": "Oak", "agency": "Sisters Fire District"}),
        json!({"FIRE_NAME": "SWAN LAKE", "UNIT": "Kenai National Wildlife Refuge"}),
        json!({"name": "Oak Fire", "source": "ICP GIS"}),
    ] {
        assert_eq!(count_squares(&encode_features(&[properties]), &[]), Ok(1.0));
    }
}

#[test]
fn a_title_selects_its_shapes_beside_a_fire_name() {
    let file = encode_features(&[json!({"name": "Oak", "INCIDENT": "CA-MMU-016149"})]);
    assert_eq!(count_squares(&file, &["Oak"]), Ok(1.0));
    let file =
        encode_features(&["Oak", "Oak Fire"].map(|name| json!({"name": "Oak", "FIRE_NAME": name})));
    let error = count_squares(&file, &["Oak"]).unwrap_err();
    assert!(error.contains("#1") && error.contains("#2"), "{error}");
    assert_eq!(count_squares(&file, &["#1", "#2"]), Ok(2.0));
}
