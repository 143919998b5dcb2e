//! Zones from files and from ATAK's drawings, and back to CoT.

use firemesh_interop::cot::{CotStyle, EventContent, EventReader};
use firemesh_interop::zone::{ZoneFile, ZoneGeometry, ZoneSelection, recognize_zone_kind};
use firemesh_types::{MessageId, PerimeterVertex, Zone, ZoneKind, ZoneShape};
use geo::{Area, Contains, Polygon};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const KML: &str = "\u{feff}<kml><Document>\r\n<Folder><name>Safety Zones</name>
    <Placemark><name>Meadow\n &amp; pond</name><MultiGeometry><Point><coordinates>-121.3,44.1</coordinates></Point>
      <Polygon><outerBoundaryIs><LinearRing><coordinates>-121.3,44.1,0 -121.29,44.1,0 -121.29,44.11,0 -121.3,44.1,0
      </coordinates></LinearRing></outerBoundaryIs></Polygon></MultiGeometry></Placemark></Folder>
    <Placemark><name>Escape route 2</name><LineString><coordinates>-121.3,44.1 -121.29,44.1</coordinates></LineString></Placemark>
    <Placemark><name>Spot fire</name><Point><coordinates>-121.3, 44.1, 900</coordinates></Point></Placemark>
    <Placemark><name>Road to the safety zone</name><Point><coordinates>-121,44</coordinates></Point></Placemark>
    </Document></kml>";

fn make_vertices(count: usize) -> Vec<PerimeterVertex> {
    let corners = [
        (4_410_000, -12_130_000),
        (4_410_000, -12_129_000),
        (4_411_000, -12_129_000),
    ];
    Vec::from_iter(
        corners[..count]
            .iter()
            .map(|&(latitude, longitude)| PerimeterVertex {
                latitude,
                longitude,
            }),
    )
}

fn make_circle(radius_m: u16) -> ZoneShape {
    let center = make_vertices(1)[0];
    ZoneShape::Circle { center, radius_m }
}

fn make_square(size_deg: f64) -> Value {
    json!(
        [[-1, -1], [1, -1], [1, 1], [-1, 1], [-1, -1]].map(|[east, north]| [
            -121.3 + size_deg * east as f64,
            44.1 + size_deg * north as f64
        ])
    )
}

fn parse_features(
    features: &[(Value, Value)],
    selection: ZoneSelection,
) -> Result<ZoneFile, String> {
    let features = features.iter().map(|(properties, rings)| {
        json!({"type": "Feature", "properties": properties, "geometry": {"type": "Polygon", "coordinates": rings}})
    });
    let file = json!({"type": "FeatureCollection", "features": Vec::from_iter(features)});
    ZoneFile::parse(file.to_string().as_bytes(), selection).map_err(|error| format!("{error:?}"))
}

fn parse_drawing(event: &str) -> (Option<ZoneKind>, Result<ZoneShape, String>) {
    let event = EventReader::default()
        .read_events(event.as_bytes())
        .remove(0)
        .unwrap();
    let EventContent::Drawing(drawing) = event.content else {
        panic!("{event:?}");
    };
    let shape = drawing.to_shape(drawing.find_kind().unwrap_or(ZoneKind::SpotFire));
    (
        drawing.find_kind(),
        shape.map_err(|error| error.to_string()),
    )
}

#[test]
fn only_the_start_of_a_label_names_a_kind() {
    for (label, expected) in [
        ("SZ-4", Some(ZoneKind::SafetyZone)),
        ("safety_zone", Some(ZoneKind::SafetyZone)),
        ("SafetyZone 2", Some(ZoneKind::SafetyZone)),
        ("No-Fly north", Some(ZoneKind::NoFlyZone)),
        ("Hot Spot - Spot Fire", Some(ZoneKind::SpotFire)),
        ("Not a safety zone", None),
        ("Szabo ranch", None),
        ("Drop Point", None),
        ("", None),
    ] {
        assert_eq!(recognize_zone_kind(label), expected, "{label}");
    }
}

#[test]
fn kml_gives_its_labelled_polygons_lines_and_points() {
    let file = ZoneFile::parse(KML.as_bytes(), ZoneSelection::default()).unwrap();
    let expected = [
        (
            ZoneKind::SafetyZone,
            "Meadow & pond",
            ZoneShape::Polygon(make_vertices(3)),
        ),
        (
            ZoneKind::EscapeRoute,
            "Escape route 2",
            ZoneShape::Line(make_vertices(2)),
        ),
        (ZoneKind::SpotFire, "Spot fire", make_circle(0)),
    ];
    assert_eq!(
        file.zones,
        expected.map(|(kind, name, shape)| (kind, name.to_owned(), shape))
    );
    assert_eq!(file.omitted_shapes, ["\"Road to the safety zone\""]);
}

#[test]
fn given_kind_turns_no_fire_into_a_safety_zone() {
    let features = [
        (json!({"name": "Meadow"}), json!([make_square(0.01)])),
        (
            json!({"FeatureCategory": "Wildfire Daily Fire Perimeter"}),
            json!([make_square(0.1)]),
        ),
        (
            json!({"name": "SZ old", "DeleteThis": "Yes"}),
            json!([make_square(0.2)]),
        ),
    ];
    let mut selection = ZoneSelection::default();
    assert_eq!(parse_features(&features, selection).unwrap_err(), "NoZone");
    selection.kind = Some(ZoneKind::SafetyZone);
    assert!(
        parse_features(&features, selection)
            .unwrap_err()
            .starts_with("OtherKind")
    );
    let labels = ["meadow".to_owned()];
    selection.labels = &labels;
    assert_eq!(parse_features(&features, selection).unwrap().zones.len(), 1);
}

#[test]
fn hole_is_filled_in_a_hazard_and_refused_in_a_safety_zone() {
    let parse_kind = |kind: &str, rings: Value| {
        parse_features(&[(json!({"kind": kind}), rings)], ZoneSelection::default())
    };
    let rings = json!([make_square(0.1), make_square(0.01)]);
    let filled = parse_kind("no_fly_zone", json!([make_square(0.1)])).unwrap();
    assert_eq!(
        parse_kind("no_fly_zone", rings.clone()).unwrap().zones,
        filled.zones
    );
    assert!(
        parse_kind("safety_zone", rings)
            .unwrap_err()
            .contains("Hole")
    );
}

#[test]
fn simplified_hazard_only_grows_and_simplified_safety_zone_only_shrinks() {
    let to_polygon = |positions: Vec<[f64; 2]>| Polygon::new(positions.into(), Vec::new());
    for seed in 0..20 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (vertex_count, lobe_count) = (rng.random_range(200..2000), rng.random_range(2..9));
        let positions = Vec::from_iter((0..vertex_count).map(|index| {
            let angle = std::f64::consts::TAU * f64::from(index) / f64::from(vertex_count);
            let radius_deg =
                0.005 + 0.001 * (angle * f64::from(lobe_count)).sin() + rng.random_range(0.0..4e-5);
            [
                -121.3 + radius_deg * angle.cos(),
                44.1 + radius_deg * angle.sin(),
            ]
        }));
        let geometry =
            ZoneGeometry::Polygon(vec![positions.iter().map(|pair| pair.to_vec()).collect()]);
        let [hazard, safety_zone] = [ZoneKind::DropZone, ZoneKind::SafetyZone].map(|kind| {
            let shape = geometry.to_shape(kind, None).unwrap();
            to_polygon(
                shape
                    .get_vertices()
                    .iter()
                    .map(|vertex| vertex.to_degrees())
                    .collect(),
            )
        });
        let original = to_polygon(positions);
        assert!(
            hazard.contains(&original) && original.contains(&safety_zone),
            "seed {seed}"
        );
        assert!(
            hazard.unsigned_area() < 1.25 * safety_zone.unsigned_area(),
            "seed {seed}"
        );
    }
}

#[test]
fn atak_drawings_become_shapes() {
    let links = "<link point='44.1,-121.3'/><link point='44.1,-121.29,870.2'/>";
    let triangle = format!("{links}<link point='44.11,-121.29'/>");
    let closed = format!("{triangle}<link point='44.1,-121.3'/>");
    let rings = "<shape><ellipse major='100.2' minor='100.2' angle='360'/>\
        <ellipse major='200.4' minor='200.4' angle='360'/><link relation='p-c' uid='x.Style'/></shape>";
    let polygon = Ok(ZoneShape::Polygon(make_vertices(3)));
    for (event_type, name, detail, expected) in [
        ("u-d-c-c", "DZ 1", rings, Ok(make_circle(200))),
        ("u-d-f", "No fly", &closed, polygon.clone()),
        ("u-d-r", "SZ", &triangle, polygon),
        (
            "b-m-r",
            "Escape route",
            links,
            Ok(ZoneShape::Line(make_vertices(2))),
        ),
        ("b-m-p-s-m", "Spot fire", "", Ok(make_circle(0))),
        (
            "a-h-G",
            "Spot fire",
            "<link uid='phone' relation='p-p'/>",
            Ok(make_circle(0)),
        ),
        ("u-d-f", "SZ", &triangle, Err("close it")),
        ("b-m-p-s-m", "DZ", "", Err("needs a polygon or a radius")),
        ("u-d-c-e", "SZ", rings, Err("expected a marker")),
        (
            "u-d-c-c",
            "SZ",
            "<shape><ellipse major='9' minor='5'/></shape>",
            Err("no single radius"),
        ),
        (
            "u-d-f",
            "Escape route",
            "<link point='NaN,1'/><link point='1'/>",
            Err("not longitude"),
        ),
    ] {
        let (kind, shape) = parse_drawing(&format!(
            "<event uid='x' type='{event_type}'><point lat='44.1' lon='-121.3'/>\
             <detail>{detail}<contact callsign='{name}'/></detail></event>"
        ));
        assert!(kind.is_some(), "{name}");
        match expected {
            Ok(expected) => assert_eq!(shape, Ok(expected)),
            Err(expected) => assert!(shape.unwrap_err().contains(expected), "{expected}"),
        }
    }
}

#[test]
fn encoded_zone_reads_back_and_keeps_its_name_as_text() {
    for (kind, shape) in [
        (ZoneKind::SpotFire, make_circle(0)),
        (ZoneKind::DropZone, make_circle(300)),
        (ZoneKind::EscapeRoute, ZoneShape::Line(make_vertices(3))),
        (ZoneKind::SafetyZone, ZoneShape::Polygon(make_vertices(3))),
    ] {
        let zone = Zone {
            kind,
            name: "\"/><b>&".to_owned(),
            shape: shape.clone(),
            expiry_ms: 1_800_003_600_000,
            drawing_tag: None,
            excluded_keys: Vec::new(),
        };
        let event = CotStyle::default().encode_zone(
            MessageId::MIN,
            &zone,
            "<Base>",
            true,
            1_800_000_000_000,
        );
        let document = roxmltree::Document::parse(&event).unwrap();
        let label = document
            .descendants()
            .find_map(|node| node.attribute("callsign"));
        assert_eq!(
            label,
            Some(&*format!(
                "{} \"/><b>& [until 01-15 09:00Z]",
                kind.get_title()
            ))
        );
        assert_eq!(parse_drawing(&event), (Some(kind), Ok(shape)));
    }
}

fn make_ring(corners: &[[f64; 2]]) -> Value {
    let ring = corners.iter().chain(corners.first());
    json!(Vec::from_iter(ring.map(|[east, north]| [
        -121.3 + east * 0.001,
        44.1 + north * 0.001
    ])))
}

#[test]
fn folder_with_several_topics_names_no_kind() {
    for (folder, expected_count) in [
        ("Safety Zones &amp; Hazards", 1),
        ("Safety zones and drop points", 1),
        ("SZ/Helispots", 1),
        ("Safety Zones - Division A (Sandy Ridge)", 2),
    ] {
        let point = "<Point><coordinates>-121.3,44.1</coordinates></Point>";
        let kml = format!(
            "<kml><Folder><name>{folder}</name><Placemark><name>SZ 1 and pond</name>{point}</Placemark>\
             <Placemark><name>Propane tank</name>{point}</Placemark></Folder></kml>"
        );
        let file = ZoneFile::parse(kml.as_bytes(), ZoneSelection::default()).unwrap();
        assert_eq!(file.zones.len(), expected_count, "{folder}");
        assert_eq!(file.omitted_shapes.len(), 2 - expected_count, "{folder}");
    }
}

#[test]
fn safety_zone_that_is_not_approved_needs_its_selection() {
    let features = [
        json!({"Label": "A", "FeatureCategory": "Safety Zone", "FeatureStatus": "Approved", "IsVisible": "Yes"}),
        json!({"Label": "B", "FeatureCategory": "Safety Zone", "FeatureStatus": "Proposed"}),
        json!({"Label": "C", "FeatureCategory": "Safety Zone", "FeatureSta": "Archive"}),
        json!({"Label": "D", "FeatureCategory": "Safety Zone", "IsVisible": "No"}),
        json!({"Label": "E", "FeatureCategory": "Hot Spot - Spot Fire", "FeatureStatus": "Proposed"}),
    ]
    .map(|properties| (properties, json!([make_square(0.01)])));
    let list_names = |labels: &[String]| {
        let selection = ZoneSelection {
            labels,
            ..ZoneSelection::default()
        };
        let zones = parse_features(&features, selection).unwrap().zones;
        String::from_iter(zones.into_iter().map(|(_, name, _)| name))
    };
    assert_eq!(list_names(&[]), "AE");
    assert_eq!(list_names(&["Safety Zone".to_owned()]), "A");
    assert_eq!(list_names(&["b".to_owned()]), "B");
}

#[test]
fn touching_rings_lose_no_hazard_and_make_no_hole_safe() {
    let parse_rings = |kind: &str, rings: [&[[f64; 2]]; 2]| {
        let feature = (json!({"kind": kind}), json!(rings.map(make_ring)));
        parse_features(&[feature], ZoneSelection::default()).map(|file| file.zones.len())
    };
    let notch = [[1.0, 1.0], [2.0, 1.0], [2.0, 3.0], [1.0, 3.0]];
    let reversed = [notch[3], notch[2], notch[1], notch[0]];
    let east = [[0.0, 3.0], [0.0, 0.0], [3.0, 0.0], [3.0, 3.0]];
    let notched = [&east[..], &[notch[2], notch[1], notch[0], notch[3]]].concat();
    let overhang = [[1.0, 1.0], [2.0, 1.0], [2.0, 3.01], [1.0, 3.01]];
    assert_eq!(parse_rings("drop_zone", [&notch, &reversed]), Ok(2));
    assert_eq!(parse_rings("drop_zone", [&notched, &notch]), Ok(2));
    assert_eq!(parse_rings("drop_zone", [&east, &overhang]), Ok(2));
    assert_eq!(parse_rings("safety_zone", [&notched, &notch]), Ok(2));
    let error = parse_rings("safety_zone", [&east, &overhang]).unwrap_err();
    assert!(error.contains("Hole"), "{error}");
}

#[test]
fn polygon_whose_corners_are_out_of_order_is_refused() {
    let parse_ring = |corners: &[[f64; 2]]| {
        let feature = (json!({"kind": "drop_zone"}), json!([make_ring(corners)]));
        parse_features(&[feature], ZoneSelection::default()).map(drop)
    };
    let [a, b, c, d] = [[0.0, 0.0], [4.0, 0.0], [4.0, 3.0], [0.0, 3.0]];
    for corners in [&[a, b, d, c][..], &[a, c, b, d], &[a, b, c, d, a, b, c, d]] {
        assert!(parse_ring(corners).unwrap_err().contains("CrossingEdges"));
    }
    // A freehand outline overshoots its start.
    assert_eq!(parse_ring(&[[-0.2, 0.0], b, c, d, [0.0, -0.2]]), Ok(()));
    assert_eq!(parse_ring(&[d, c, b, a]), Ok(()));
}

#[test]
fn hourglass_with_many_vertices_is_refused() {
    let corners = [[0.0, 0.0], [4.0, 0.0], [0.0, 3.0], [4.0, 3.0], [0.0, 0.0]];
    for step_count in [40, 1000] {
        let ring = Vec::from_iter(corners.windows(2).flat_map(|edge| {
            (0..step_count).map(move |step| {
                let share = f64::from(step) / f64::from(step_count);
                [0, 1].map(|axis| edge[0][axis] + share * (edge[1][axis] - edge[0][axis]))
            })
        }));
        for kind in ["drop_zone", "safety_zone"] {
            let feature = (json!({"kind": kind}), json!([make_ring(&ring)]));
            let error = parse_features(&[feature], ZoneSelection::default()).unwrap_err();
            assert!(error.contains("CrossingEdges"), "{error}");
        }
    }
}

const POINT: &str = "<Point><coordinates>-121.3,44.1</coordinates></Point>";

#[test]
fn shape_that_is_also_labelled_as_a_hazard_is_no_safety_zone() {
    let kml = format!(
        "<kml><Folder><name>Spot fires</name><Placemark><name>SZ-3 spot</name>{POINT}</Placemark></Folder></kml>"
    );
    let parse_kind = |kind, labels: &[String]| {
        let selection = ZoneSelection {
            kind,
            labels,
            radius_m: None,
        };
        ZoneFile::parse(kml.as_bytes(), selection)
            .ok()
            .map(|file| file.zones[0].0)
    };
    let [safety_zone, spot_fire] = [ZoneKind::SafetyZone, ZoneKind::SpotFire].map(Some);
    assert_eq!(parse_kind(None, &[]), None);
    assert_eq!(parse_kind(safety_zone, &[]), None);
    assert_eq!(parse_kind(spot_fire, &[]), spot_fire);
    assert_eq!(
        parse_kind(safety_zone, &["SZ-3 spot".to_owned()]),
        safety_zone
    );
    assert_eq!(recognize_zone_kind("DZ line 2"), None);
}

#[test]
fn safety_zone_is_left_out_however_its_attributes_are_spelled() {
    let format_row = |key: &str, value: &str| {
        format!(
            "<description><![CDATA[<table><tr><td>{key}</td><td>{value}</td></tr></table>]]></description>"
        )
    };
    for content in [
        format_row("Feature Status", "Proposed"),
        format_row("FEATURE_STATUS", "Archive"),
        format_row("Delete This", "Yes - No Longer Needed"),
        format_row("delete_this", "true"),
        format_row("Is Visible", "No"),
        "<visibility>0</visibility>".to_owned(),
    ] {
        let kml = format!(
            "<kml><Placemark><name>SZ 1</name><visibility>1</visibility>{POINT}</Placemark>\
             <Placemark><name>SZ 2</name>{content}{POINT}</Placemark></kml>"
        );
        let file = ZoneFile::parse(kml.as_bytes(), ZoneSelection::default()).unwrap();
        assert_eq!(file.omitted_shapes, ["\"SZ 2\""], "{content}");
    }
}

#[test]
fn shape_without_coordinates_is_listed_as_left_out() {
    let kml_files = ["", "<Point/>", "<Point><coordinates/></Point>", "<Polygon/>"].map(|geometry| {
        format!("<kml><Placemark><name>SZ 1</name>{POINT}</Placemark><Placemark><name>SZ 2</name>{geometry}</Placemark></kml>")
    });
    let empty_geometries = ["Point", "LineString", "Polygon", "MultiPoint"]
        .map(|name| json!({"type": name, "coordinates": []}));
    let geojson_files = empty_geometries.into_iter().chain([Value::Null]).map(|geometry| {
        let features = [
            (json!({"name": "SZ 1"}), json!({"type": "Point", "coordinates": [-121.3, 44.1]})),
            (json!({"title": "Day 3", "class": "Folder"}), Value::Null),
            (json!({"name": "SZ 2"}), geometry),
        ]
        .map(|(properties, geometry)| json!({"type": "Feature", "properties": properties, "geometry": geometry}));
        json!({"type": "FeatureCollection", "features": features}).to_string()
    });
    for text in kml_files.into_iter().chain(geojson_files) {
        let file = ZoneFile::parse(text.as_bytes(), ZoneSelection::default()).unwrap();
        assert_eq!(file.zones.len(), 1, "{text}");
        assert_eq!(
            file.omitted_shapes,
            ["\"SZ 2\", which has no coordinates"],
            "{text}"
        );
    }
}

#[test]
fn marker_with_a_shape_is_that_shape() {
    let vertices = "<vertex lat='44.1' lon='-121.3'/><vertex lat='44.1' lon='-121.29'/><vertex lat='44.11' lon='-121.29'/>";
    for (name, shape, expected) in [
        (
            "Spot fire",
            format!("<polyline closed='true'>{vertices}</polyline>"),
            ZoneShape::Polygon(make_vertices(3)),
        ),
        (
            "Escape route",
            format!("<polyline closed='false'>{vertices}</polyline>"),
            ZoneShape::Line(make_vertices(3)),
        ),
        (
            "Spot fire",
            "<ellipse major='50' minor='50' angle='0'/>".to_owned(),
            make_circle(50),
        ),
    ] {
        let (_, shape) = parse_drawing(&format!(
            "<event uid='x' type='a-u-G'><point lat='44.1' lon='-121.3'/><detail><link uid='phone' relation='p-p'/>\
             <shape>{shape}</shape><contact callsign='{name}'/></detail></event>"
        ));
        assert_eq!(shape, Ok(expected));
    }
}

#[test]
fn points_away_from_their_placemarks_polygon_are_zones_too() {
    let points = ["-121.295,44.101", "-121.3,44.2", "-121.299,44.109"]
        .map(|position| format!("<Point><coordinates>{position}</coordinates></Point>"));
    let kml = format!(
        "<kml><Placemark><name>Spot fires</name><MultiGeometry>{}<Polygon><LinearRing><coordinates>\
         -121.3,44.1 -121.29,44.1 -121.29,44.11</coordinates></LinearRing></Polygon></MultiGeometry></Placemark></kml>",
        points.concat()
    );
    let file = ZoneFile::parse(kml.as_bytes(), ZoneSelection::default()).unwrap();
    assert_eq!(file.zones.len(), 3);
}
