//! Perimeter import and outward simplification.

mod other_areas;
#[path = "../samples/mod.rs"]
mod samples;

use std::error::Error;
use std::f64::consts::TAU;
use std::io::{Cursor, Write};

use firemesh_interop::perimeter::{
    Feature, PerimeterFile, ReplacementError, Selection, check_replacement,
};
use firemesh_types::Perimeter;
use geo::{Area, BooleanOps, LineString, MultiPolygon, Polygon};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

const SQUARE_KML: &str = "<kml><Folder><Placemark><name>Oak</name><MultiGeometry><Polygon>\
    <outerBoundaryIs><LinearRing><coordinates>-120, 37,5 -119.99,37 <!-- x --> -119.99,37.01\r\n\
    -120,37.01</coordinates></LinearRing></outerBoundaryIs></Polygon></MultiGeometry></Placemark>\
    </Folder></kml>";
const SQUARE_GEOJSON: &str =
    r#"{"type":"Polygon","coordinates":[[[-120,37],[-119.99,37],[-119.99,37.01],[-120,37.01]]]}"#;

fn make_archive(member_name: &str, content: &[u8]) -> Vec<u8> {
    make_archive_of(&[(member_name, content)])
}

fn make_archive_of(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut writer = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let options = zip::write::SimpleFileOptions::default();
    for (name, content) in members {
        writer.start_file(name, options).unwrap();
        writer.write_all(content).unwrap();
    }
    writer.finish().unwrap().into_inner()
}

/// Tests the signed integer coordinates, on which the predicate is exact.
fn assert_no_edges_cross(perimeter: &Perimeter) {
    let edges = perimeter.polygons.iter().flat_map(|polygon| {
        let vertices = (polygon.iter().chain(&polygon[..1]))
            .map(|vertex| [vertex.longitude, vertex.latitude].map(f64::from));
        Vec::from_iter(LineString::from_iter(vertices).lines())
    });
    let mut intersections = geo::sweep::Intersections::from_iter(edges);
    let crossing = intersections.find(|(.., intersection)| match intersection {
        geo::LineIntersection::SinglePoint { is_proper, .. } => *is_proper,
        geo::LineIntersection::Collinear { .. } => true,
    });
    assert_eq!(crossing, None);
}

/// Returns the decoded payload, after checking that it contains every ring of `file`.
fn simplify_and_check_containment(file: &PerimeterFile, name: &str) -> (MultiPolygon, f64) {
    let simplified = file.simplify_outward(name, None, 0).unwrap();
    let outline: MultiPolygon = (Perimeter::decode(&simplified.payload).unwrap().polygons)
        .iter()
        .map(|polygon| {
            let vertices = polygon.iter().map(|vertex| vertex.to_degrees());
            Polygon::new(vertices.collect(), Vec::new())
        })
        .collect();
    assert_no_edges_cross(&simplified.perimeter);
    let indexed_outline = geo::indexed::IntervalTreeMultiPolygon::new(&outline);
    for ring in file.features.iter().flat_map(|feature| &feature.rings) {
        let outside = Polygon::new(ring.clone(), Vec::new()).difference(&outline);
        assert_eq!(outside.unsigned_area(), 0.0);
        // A ring without area has no difference, so test its vertices too.
        for vertex in ring {
            assert!(geo::Contains::contains(&indexed_outline, vertex));
        }
    }
    (outline, simplified.max_growth_m)
}

#[test]
fn published_perimeters_give_their_area_and_probe_results() {
    let oak_probes = [
        (37.542010, -119.864070, true),
        (37.540656, -119.864701, false),
    ];
    let eaton_probes = [
        (34.199267, -118.097835, true),
        (34.184412, -118.136469, true),
    ];
    let moose_probes = [
        (46.801768, -115.210871, true),
        (46.801293, -115.150746, false),
    ];
    for (name, expected_acres, probes) in [
        ("eaton_2025.geojson", 13911.9, eaton_probes),
        ("moose_mountain_2026.geojson", 5831.7, moose_probes),
        ("oak_2022.geojson", 19243.9, oak_probes),
        ("oak_2022.derived.kml", 19243.9, oak_probes),
    ] {
        let Some(bytes) = samples::read_sample(&format!("perimeters/{name}")) else {
            return;
        };
        let file = PerimeterFile::parse(&bytes).unwrap();
        let area = file.compute_burned_area();
        let acres = area.compute_acres();
        assert!((acres - expected_acres).abs() < 0.15, "{name}: {acres}");
        let (outline, max_growth_m) = simplify_and_check_containment(&file, name);
        assert!(max_growth_m < 20.0, "{name}: {max_growth_m}");
        for (latitude_deg, longitude_deg, is_burned) in probes {
            assert_eq!(area.contains_point(latitude_deg, longitude_deg), is_burned);
            // Islands are unburned, but inside the outline that alerts use.
            let point = geo::Point::new(longitude_deg, latitude_deg);
            assert!(geo::Contains::contains(&outline, &point), "{name}");
        }
        let expected_time_ms = name.starts_with("moose").then_some(1_788_552_720_000);
        assert_eq!(file.get_mapped_time_ms(), expected_time_ms);
    }
}

#[test]
fn name_and_mapping_time_are_read_from_kml_data_and_geojson_properties() {
    for (time, expected_ms) in [
        ("1656669600000", Some(1_656_669_600_000)),
        ("2022-07-01T10:00:00Z", Some(1_656_669_600_000)),
        ("2022/07/01 10:00:00+00", Some(1_656_669_600_000)),
        ("Fri, 01 Jul 2022 10:00:00 GMT", Some(1_656_669_600_000)),
        ("2022-07-01 10:00:00", None),
        ("20220701", None),
        ("202207011000", None),
    ] {
        let data = format!(
            "<ExtendedData><Data name='poly_IncidentName'><value>Elm</value></Data><SchemaData>\
             <SimpleData name='poly_PolygonDateTime'>{time}</SimpleData></SchemaData></ExtendedData>"
        );
        let properties =
            format!(r#"{{"poly_IncidentName":"Elm","poly_PolygonDateTime":"{time}"}}"#);
        for text in [
            SQUARE_KML.replace("<name>Oak</name>", &data),
            format!(
                r#"{{"type":"Feature","properties":{properties},"geometry":{SQUARE_GEOJSON}}}"#
            ),
        ] {
            let file = PerimeterFile::parse(text.as_bytes()).unwrap();
            assert_eq!(file.list_names(), ["Elm"]);
            assert_eq!(file.get_mapped_time_ms(), expected_ms, "{text}");
            assert_eq!(file.find_unreadable_time().is_some(), expected_ms.is_none());
        }
    }
}

#[test]
fn all_formats_and_encodings_give_the_same_area() {
    let utf16 = format!("\u{FEFF}{SQUARE_GEOJSON}");
    for bytes in [
        SQUARE_GEOJSON.into(),
        format!("\u{FEFF}\r\n{SQUARE_GEOJSON}").into_bytes(),
        utf16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        SQUARE_KML.into(),
        make_archive("files/Fire.KML", SQUARE_KML.as_bytes()),
    ] {
        let area = PerimeterFile::parse(&bytes).unwrap().compute_burned_area();
        // 890.1 m by 1109.8 m.
        assert!((area.compute_acres() - 244.1).abs() < 0.1);
        assert!(area.contains_point(37.005, -119.995));
        assert!(!area.contains_point(37.015, -119.995));
    }
}

#[test]
fn overlapping_features_are_united() {
    let feature = format!(r#"{{"type":"Feature","properties":null,"geometry":{SQUARE_GEOJSON}}}"#);
    let text = format!(r#"{{"type":"FeatureCollection","features":[{feature},{feature}]}}"#);
    let file = PerimeterFile::parse(text.as_bytes()).unwrap();
    assert!((file.compute_burned_area().compute_acres() - 244.1).abs() < 0.1);
}

#[test]
fn one_page_of_a_longer_download_is_refused() {
    let feature = format!(r#"{{"type":"Feature","properties":{{}},"geometry":{SQUARE_GEOJSON}}}"#);
    for (members, is_complete) in [
        (r#""numberMatched":2,"numberReturned":1"#, false),
        (r#""totalFeatures":2"#, false),
        (r#""numberMatched":"2""#, false),
        (r#""numberMatched":0,"links":[{"rel":"next"}]"#, false),
        (r#""numberMatched":0"#, true),
        (r#""links":[{"rel":"self"},{"rel":"next"}]"#, false),
        (r#""links":[{"rel":"prev"}]"#, false),
        (r#""numberMatched":1,"links":[{"rel":"next"}]"#, true),
        (
            r#""totalFeatures":"unknown","links":[{"rel":"self"}]"#,
            true,
        ),
        (r#""numberMatched":null,"links":"none""#, true),
    ] {
        let text = format!(r#"{{"type":"FeatureCollection",{members},"features":[{feature}]}}"#);
        let error = PerimeterFile::parse(text.as_bytes()).err();
        assert_eq!(
            error.map(|error| error.to_string().contains("incomplete")),
            (!is_complete).then_some(true),
            "{members}"
        );
    }
}

#[test]
fn unusable_files_are_refused_with_their_cause() {
    let incomplete =
        r#"{"type":"FeatureCollection","properties":{"exceededTransferLimit":true},"features":[]}"#;
    let cases: [(Vec<u8>, &str); 10] = [
        (Vec::new(), "expected GeoJSON, KML or KMZ"),
        (SQUARE_GEOJSON[..40].into(), "line 1"),
        (SQUARE_GEOJSON.replace("-120", "500000").into(), "reproject"),
        (SQUARE_GEOJSON.replace("-120", "170").into(), "antimeridian"),
        (
            r#"{"type":"Point","coordinates":[1,2]}"#.into(),
            "no polygon",
        ),
        (incomplete.into(), "incomplete"),
        ("<kml><NetworkLink/></kml>".into(), "NetworkLink"),
        (SQUARE_KML.replace("37,5", "north").into(), "line 1"),
        (make_archive("fire.shp", b""), "no .kml file"),
        (make_archive("doc.kml", &vec![b' '; 257 << 20]), "256 MiB"),
    ];
    for (bytes, expected_text) in cases {
        let error = PerimeterFile::parse(&bytes).unwrap_err();
        let message = format!("{error}: {:?}", error.source().map(ToString::to_string));
        assert!(message.contains(expected_text), "{message}");
    }
}

/// Returns a square of 0.01 degrees, `east_deg` east of [`SQUARE_GEOJSON`].
fn make_feature(properties: serde_json::Value, east_deg: f64) -> serde_json::Value {
    let ring = [[0.0, 0.0], [0.01, 0.0], [0.01, 0.01], [0.0, 0.01]]
        .map(|[east, north]| [-120.0 + east_deg + east, 37.0 + north]);
    let geometry = json!({"type": "Polygon", "coordinates": [ring]});
    json!({"type": "Feature", "properties": properties, "geometry": geometry})
}

/// Returns the area in squares, or the error.
fn count_squares(bytes: &[u8], selectors: &[&str]) -> Result<f64, String> {
    let selectors = Vec::from_iter(selectors.iter().map(ToString::to_string));
    let selection = match selectors[..] {
        [] => Selection::Only,
        _ => Selection::Listed(&selectors),
    };
    let file =
        PerimeterFile::parse_selection(bytes, selection).map_err(|error| error.to_string())?;
    Ok((file.compute_burned_area().compute_acres() / 244.1).round())
}

fn encode_collection(features: &[serde_json::Value]) -> Vec<u8> {
    serde_json::to_vec(&json!({"type": "FeatureCollection", "features": features})).unwrap()
}

#[test]
fn different_fires_and_shapes_are_merged_only_on_request() {
    let file = encode_collection(&[
        make_feature(json!({"IncidentName": "Juniper", "IRWINID": "{AB-1}"}), 0.0),
        make_feature(json!({"IncidentName": "Juniper", "IRWINID": "{AB-2}"}), 0.1),
        make_feature(json!({"name": "Oak"}), 1.0),
        make_feature(json!({"name": "OAK"}), 1.1),
        make_feature(json!({"name": "Elm"}), 2.0),
        make_feature(json!({"name": "Elm"}), 3.0),
        make_feature(
            json!({"name": "Ash", "FeatureCategory": "Wildfire Daily Fire Perimeter"}),
            4.0,
        ),
        make_feature(
            json!({"name": "Ash", "FeatureCategory": "Evacuation Zone"}),
            4.1,
        ),
        // Another fire's projected coordinates do not matter.
        make_feature(json!({"name": "Fir"}), 500_000.0),
    ]);
    for (selectors, expected) in [
        (&["ab-2"][..], 1.0),
        (&["{AB-1}", " oak", "#3"], 3.0),
        (&["#5"], 1.0),
        (&["Ash"], 1.0),
    ] {
        assert_eq!(
            count_squares(&file, selectors),
            Ok(expected),
            "{selectors:?}"
        );
    }
    for (selectors, expected_count, expected_text) in [
        (&[][..], 8, "#3 \"Oak\" at 37.005,-118.945"),
        (&["Juniper"], 2, "{AB-2}"),
        (&["Elm"], 2, "#5"),
        (&["#7"], 1, "Evacuation Zone"),
        (&["Pine"], 8, "no fire has"),
    ] {
        let error = count_squares(&file, selectors).unwrap_err();
        assert!(error.contains(expected_text), "{error}");
        assert_eq!(error.lines().count() - 1, expected_count, "{error}");
    }
}

#[test]
fn fire_is_selected_whatever_the_encoding_of_its_accents() {
    let file = encode_collection(&[
        make_feature(json!({"name": "Can\u{303}on"}), 0.0),
        make_feature(json!({"name": "Oak"}), 1.0),
    ]);
    assert_eq!(count_squares(&file, &["Ca\u{f1}on"]), Ok(1.0));
}

#[test]
fn infrared_product_gives_its_heat_without_the_obscured_ground() {
    let make_placemark = |name: &str, west_deg: f64, altitude: &str| {
        let east_deg = west_deg + 0.01;
        // Six vertices, so that tuples of both 2 and 3 values fit the comma list.
        let vertices = [
            (west_deg, 37.0),
            (east_deg, 37.0),
            (east_deg, 37.005),
            (east_deg, 37.01),
            (west_deg, 37.01),
            (west_deg, 37.0),
        ];
        let list = vertices
            .map(|(x, y)| format!("{x},{y}{altitude}"))
            .join(",");
        format!(
            "<Placemark><name>{name}</name><Polygon><outerBoundaryIs><LinearRing>\
             <coordinates>{list}</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark>"
        )
    };
    let content = format!(
        "{}{}{}<Folder><name>Cloud_Cover</name>{}</Folder>",
        make_placemark("Heat Perimeter", -120.0, ",0"),
        make_placemark("Scattered\u{a0}Heat", -119.98, ""),
        make_placemark("Imagery Obscured", -119.96, ",0"),
        make_placemark("0", -119.94, ",0"),
    );
    assert_eq!(
        count_squares(format!("<kml>{content}</kml>").as_bytes(), &[]),
        Ok(2.0)
    );
    let unknown_layer = make_placemark("Cloud", -119.92, ",0");
    let text = format!("<kml>{content}{unknown_layer}</kml>");
    assert!(
        count_squares(text.as_bytes(), &[])
            .unwrap_err()
            .contains("#2 \"Cloud\"")
    );
    assert_eq!(count_squares(text.as_bytes(), &["heat perimeter"]), Ok(2.0));

    for name in ["infrared_cloud.kml", "infrared_comma_list.kml"] {
        if let Some(bytes) = samples::read_sample(&format!("cases/{name}")) {
            let area = PerimeterFile::parse(&bytes).unwrap().compute_burned_area();
            assert_eq!(area.compute_acres().round(), 2112.0, "{name}");
        }
    }
}

#[test]
fn shape_is_left_out_only_as_an_obscured_area_of_an_infrared_product() {
    let count_squares_of = |labels: [&str; 2]| {
        let features = [0, 1].map(|index| {
            let properties = json!({"poly_IncidentName": "Oak", "name": labels[index]});
            make_feature(properties, 0.1 * index as f64)
        });
        count_squares(&encode_collection(&features), &[])
    };
    for label in ["Mendocino Data", "MENDOCINO DATA", "Fresno_data"] {
        for other in ["Spot fire", "Heat Perimeter"] {
            assert_eq!(count_squares_of([label, other]), Ok(2.0), "{label}");
        }
    }
    for label in ["NoData", "CLOUD_AOI_2", "Cloud Cover or No Data"] {
        assert_eq!(
            count_squares_of([label, "IRHeatPerimeter"]),
            Ok(1.0),
            "{label}"
        );
    }
    for labels in [
        ["Perimeter, estimated under cloud cover", "Spot fire"],
        ["Perimeter, estimated under cloud cover", "Intense Heat"],
        ["OakCloudCover", "Heat Perimeter"],
        ["No Data", "Spot fire"],
        ["No Data", "Wheat perimeter"],
    ] {
        let error = count_squares_of(labels).unwrap_err();
        assert!(error.contains(labels[0]), "{error}");
    }
}

#[test]
fn obscured_area_is_no_perimeter_unless_selected() {
    let mut heat_point = make_feature(json!({"name": "Isolated Heat"}), 0.1);
    heat_point["geometry"] = json!({"type": "Point", "coordinates": [-119, 37]});
    let [cloud, named_cloud] =
        ["Cloud Cover", "Oak_CloudCover"].map(|name| make_feature(json!({"name": name}), 0.0));
    let file = encode_collection(&[heat_point.clone(), cloud.clone()]);
    assert!(PerimeterFile::parse_selection(file.as_ref(), Selection::All).is_err());
    for features in [&[cloud][..], &[heat_point, named_cloud]] {
        let file = encode_collection(features);
        let error = count_squares(&file, &[]).unwrap_err();
        assert!(error.contains("could not see"), "{error}");
        assert_eq!(count_squares(&file, &["#1"]), Ok(1.0));
    }
}

#[test]
fn vertex_limit_counts_the_selected_fire_only() {
    let mut large_fire = make_feature(json!({"name": "Large"}), 1.0);
    large_fire["geometry"]["coordinates"] = json!([vec![[-119, 37]; 850_000]]);
    let file = encode_collection(&[large_fire, make_feature(json!({"name": "Oak"}), 0.0)]);
    assert_eq!(count_squares(&file, &["Oak"]), Ok(1.0));
    assert!(
        count_squares(&file, &["Large"])
            .unwrap_err()
            .contains("850000 vertices")
    );
}

#[test]
fn replacement_must_be_no_older_and_keep_the_burned_ground() {
    let make_perimeter = |east_deg, mapped_time_ms| {
        let file = PerimeterFile::parse(&encode_collection(&[make_feature(json!({}), east_deg)]));
        file.unwrap()
            .simplify_outward("", mapped_time_ms, 0)
            .unwrap()
            .perimeter
    };
    let current = make_perimeter(0.0, Some(1000));
    let check = |east_deg, time_ms| check_replacement(&current, &make_perimeter(east_deg, time_ms));
    assert_eq!(check(0.0, None), Ok(()));
    assert_eq!(check(0.002, Some(2000)), Ok(()));
    assert_eq!(check(0.002, None), Err(ReplacementError::Smaller(80)));
    assert_eq!(check(0.005, Some(2000)), Err(ReplacementError::Smaller(50)));
    assert_eq!(check(0.02, Some(2000)), Err(ReplacementError::Disjoint));
    assert!(matches!(
        check(0.0, Some(999)),
        Err(ReplacementError::Older { .. })
    ));
}

#[test]
fn geojson_is_refused_if_any_object_declares_another_datum() {
    let parse_with = |crs: serde_json::Value| {
        ["", "/features/0", "/features/0/geometry"].map(|pointer| {
            let features = [make_feature(json!({}), 0.0)];
            let mut file = json!({"type": "FeatureCollection", "features": features});
            file.pointer_mut(pointer).unwrap()["crs"] = crs.clone();
            count_squares(file.to_string().as_bytes(), &[])
        })
    };
    let make_crs = |name| json!({"type": "name", "properties": {"name": name}});
    for crs in [
        json!(null),
        make_crs("urn:ogc:def:crs:OGC:1.3:CRS84"),
        make_crs("http://www.opengis.net/def/crs/EPSG/0/4326"),
        make_crs("epsg:4269"),
        make_crs("WGS84"),
        make_crs("EPSG:6319"),
        make_crs("EPSG:4269+5703"),
        make_crs("urn:ogc:def:crs,crs:EPSG::4269,crs:EPSG::5703"),
        make_crs("http://www.opengis.net/gml/srs/epsg.xml#4326"),
        json!({"type": "link", "properties": {"href": "http://spatialreference.org/ref/epsg/4326/proj4/"}}),
        json!({"type": "EPSG", "properties": {"code": "4326"}}),
        json!({"type": "EPSG", "properties": {"code": 4326}}),
    ] {
        assert_eq!(parse_with(crs), [Ok(1.0), Ok(1.0), Ok(1.0)]);
    }
    for (crs, expected_text) in [
        (make_crs("urn:ogc:def:crs:EPSG::4267"), "4267"),
        (make_crs("EPSG:14326"), "14326"),
        (make_crs("EPSG:4267+5702"), "4267"),
        (make_crs("WGS 84 / UTM zone 10N"), "UTM"),
        (
            json!({"type": "EPSG", "properties": {"code": 3906}}),
            "3906",
        ),
        (
            json!({"type": "link", "properties": {"href": "fire.prj"}}),
            "fire.prj",
        ),
    ] {
        for result in parse_with(crs) {
            let error = result.unwrap_err();
            assert!(
                error.contains(expected_text) && error.contains("WGS84"),
                "{error}"
            );
        }
    }
}

#[test]
fn archive_is_refused_unless_it_holds_every_linked_file() {
    let parse_with = |address: &str| {
        let root =
            format!("<kml><NetworkLink><Link><href>{address}</href></Link></NetworkLink></kml>");
        let members = [
            ("fire/doc.kml", root.as_bytes()),
            ("fire/files/spot fire.kml", SQUARE_KML.as_bytes()),
        ];
        count_squares(&make_archive_of(&members), &[])
    };
    for address in [
        "files/spot fire.kml",
        " ./files/Spot%20Fire.kml ",
        "../fire/files\\spot fire.kml",
    ] {
        assert_eq!(parse_with(address), Ok(1.0), "{address}");
    }
    for address in [
        "https://maps.example/files/spot fire.kml",
        "files/main.kml",
        "/files/spot fire.kml",
        "../../fire/files/spot fire.kml",
    ] {
        assert!(parse_with(address).unwrap_err().contains(address));
    }
    let nested = make_archive_of(&[("spot.kml", SQUARE_KML.as_bytes()), ("main.kmz", b"")]);
    assert!(
        count_squares(&nested, &[])
            .unwrap_err()
            .contains("main.kmz")
    );
}

#[test]
fn fire_is_selected_whole_whatever_the_letter_case_of_its_name() {
    for names in [
        ["Тара", "ТАРА"],
        ["Straße", "STRASSE"],
        ["Kızıl İz", "KIZIL  İZ"],
        ["Εύβοια", "ΕΥΒΟΙΑ"],
    ] {
        let file = encode_collection(&[
            make_feature(json!({"name": names[0]}), 0.0),
            make_feature(json!({"name": names[1]}), 0.1),
            make_feature(json!({"name": "Oak"}), 0.2),
        ]);
        assert_eq!(count_squares(&file, &names[..1]), Ok(2.0), "{names:?}");
    }
}

#[test]
fn heat_layers_hide_neither_other_shapes_nor_other_fires() {
    let count_squares_of = |folders: &[(&str, &[&str])]| {
        let placemark = SQUARE_KML
            .replace("<kml><Folder>", "")
            .replace("</Folder></kml>", "");
        let folders = folders.iter().map(|(folder, names)| {
            let placemarks = names.iter().map(|name| placemark.replace("Oak", name));
            format!(
                "<Folder><name>{folder}</name>{}</Folder>",
                String::from_iter(placemarks)
            )
        });
        count_squares(
            format!("<kml>{}</kml>", String::from_iter(folders)).as_bytes(),
            &[],
        )
    };
    let heat = &["Heat Perimeter"][..];
    assert_eq!(
        count_squares_of(&[("Heat Perimeter", &["0", "1"]), ("Intense Heat", &["0"])]),
        Ok(1.0)
    );
    assert_eq!(
        count_squares_of(&[("Elm", &["Heat Perimeter", "Intense Heat"])]),
        Ok(1.0)
    );
    let error =
        count_squares_of(&[("Elm IR Heat Perimeter", &["Heat Perimeter", "TFR"])]).unwrap_err();
    assert!(error.contains("#2 \"TFR\""), "{error}");
    for folders in [
        [
            ("Heat Perimeter", &["Oak"][..]),
            ("Intense Heat", &["0", "1"]),
        ],
        [
            ("Heat Perimeter", heat),
            ("Scattered Heat", &["Area 1", "Area 2"]),
        ],
        [("Perimeter", heat), ("Intense", &["Intense Heat"])],
    ] {
        assert_eq!(count_squares_of(&folders), Ok(1.0), "{folders:?}");
    }
    for folders in [
        [
            ("Heat Perimeter", &["Oak", "Pine"][..]),
            ("Intense Heat", &["0"]),
        ],
        [("Elm", heat), ("Pine", &["Intense Heat"])],
    ] {
        let error = count_squares_of(&folders).unwrap_err();
        assert!(error.contains("#2 \"Pine\""), "{error}");
    }
    let error = count_squares_of(&[("Elm", heat), ("Pine", heat)]).unwrap_err();
    assert!(error.contains("#2 \"Pine\""), "{error}");
}

#[test]
fn kml_with_undeclared_prefixes_is_read() {
    let text = SQUARE_KML.replace(
        "<Folder>",
        "<Folder xsi:schemaLocation='a b'><atom:author/>",
    );
    assert_eq!(count_squares(text.as_bytes(), &[]), Ok(1.0));
}

#[test]
fn overlapping_footprints_give_a_tight_outline() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let features = (0..10_000).map(|_| {
        let [x, y] = [-120.0, 37.0].map(|degrees| degrees + rng.random_range(0.0..0.2));
        let corners = [
            [0.0, 0.0],
            [0.004, 0.0],
            [0.004, 0.004],
            [0.0, 0.004],
            [0.0, 0.0],
        ];
        Feature {
            rings: vec![LineString::from_iter(
                corners.map(|[east, north]| [x + east, y + north]),
            )],
            ..Feature::default()
        }
    });
    let file = PerimeterFile {
        features: features.collect(),
        ..PerimeterFile::default()
    };
    let simplified = file.simplify_outward("", None, 0).unwrap();
    assert!(
        simplified.max_growth_m < 20.0,
        "{}",
        simplified.max_growth_m
    );
    let mut corners = file.features.iter().flat_map(|feature| &feature.rings[0]);
    assert!(corners.all(|corner| simplified.contains_point(corner.y, corner.x)));
    // The squares cover their region four times over, which leaves under 2% of it open.
    let square_count = file.compute_burned_area().compute_acres() / 244.1;
    assert!((392.0..416.0).contains(&square_count), "{square_count}");
}

#[test]
fn feature_whose_rings_cross_too_often_is_refused() {
    let polygons = (0..800).map(|index| {
        let offset_deg = f64::from(index) * 1e-5;
        [[[0.0, 0.0], [0.01, 0.0], [0.01, 0.01], [0.0, 0.01]]
            .map(|corner| corner.map(|degrees| degrees + offset_deg))]
    });
    let file = json!({"type": "MultiPolygon", "coordinates": Vec::from_iter(polygons)});
    let error = PerimeterFile::parse(file.to_string().as_bytes()).err();
    assert!(error.unwrap().to_string().contains("500000 times"));
}

/// Returns a ring that may be a point, a line, spiky or self-intersecting, in either direction.
fn generate_ring(rng: &mut ChaCha8Rng, vertex_count: usize, radius_deg: f64) -> LineString {
    let center = [-120.0, 37.0].map(|degrees| degrees + rng.random_range(-0.05..0.05));
    let direction = if rng.random() { TAU } else { -TAU };
    let noise_deg = radius_deg * rng.random_range(0.1..20.0) / vertex_count as f64;
    let mut radius_factor: f64 = 1.0;
    let mut ring: LineString = (0..vertex_count)
        .map(|index| {
            radius_factor = (radius_factor + rng.random_range(-0.01..0.01)).clamp(0.3, 1.5);
            let angle = direction * index as f64 / vertex_count as f64;
            [(center[0], angle.cos()), (center[1], angle.sin())].map(|(centre_deg, axis)| {
                let noise = rng.random_range(-noise_deg..noise_deg);
                centre_deg + radius_deg * radius_factor * axis + noise
            })
        })
        .collect();
    ring.close();
    ring
}

fn make_file(rings: Vec<LineString>) -> PerimeterFile {
    let mut file = PerimeterFile::default();
    file.features.push(Feature {
        rings,
        ..Feature::default()
    });
    file
}

#[test]
fn outline_of_50_000_vertices_fits_the_payload_and_contains_the_original() {
    let ring = generate_ring(&mut ChaCha8Rng::seed_from_u64(1), 50_000, 0.1);
    let (_, max_growth_m) = simplify_and_check_containment(&make_file(vec![ring]), "Test");
    assert!(max_growth_m < 300.0, "{max_growth_m}");
}

#[test]
fn outline_of_scattered_spots_is_valid_geometry() {
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Spots a few metres apart leave necks and gaps that are narrower than the tolerance.
        let rings = (0..300).map(|_| {
            let spot = [-120.0, 37.0].map(|degrees| degrees + rng.random_range(0.0..0.0015));
            LineString::from(vec![spot; 2])
        });
        let simplified = make_file(rings.collect()).simplify_outward("", None, 0);
        let outline = MultiPolygon::from_iter(simplified.unwrap().perimeter.polygons.iter().map(
            |polygon| {
                let vertices = (polygon.iter())
                    .map(|vertex| [vertex.longitude, vertex.latitude].map(f64::from));
                Polygon::new(vertices.collect(), Vec::new())
            },
        ));
        assert_eq!(
            geo::Validation::check_validation(&outline),
            Ok(()),
            "seed {seed}"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 96,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn outline_contains_every_ring(seed: u64, ring_count in 1..8_usize, name_length in 14_000..16_000_usize) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let rings = (0..ring_count).map(|_| {
            let vertex_count = 2_f64.powf(rng.random_range(0.0..12.5)) as usize;
            let radius_deg = 10_f64.powf(rng.random_range(-6.0..-1.3));
            generate_ring(&mut rng, vertex_count, radius_deg)
        });
        // A long name leaves few bytes for vertices, which forces coarse tolerances.
        simplify_and_check_containment(&make_file(rings.collect()), &"x".repeat(name_length));
    }
}
