//! Reads scenario files, without validation.

use std::path::Path;
use toml::Value;

pub fn load_scenario(path: &Path) -> Value {
    let text =
        std::fs::read_to_string(path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
    let mut table: toml::Table = text.parse().expect("invalid TOML");
    if let Some(Value::String(base)) = table.remove("extends") {
        let Value::Table(mut merged) = load_scenario(&path.with_file_name(base)) else {
            unreachable!()
        };
        merged.extend(table);
        table = merged;
    }
    Value::Table(table)
}

fn to_number(value: &Value) -> f64 {
    value
        .as_float()
        .or(value.as_integer().map(|integer| integer as f64))
        .expect("expected a number")
}

pub trait Fields {
    fn get_number(&self, key: &str, default: f64) -> f64;
    fn get_ms(&self, key: &str, default_s: f64) -> i64 {
        (self.get_number(key, default_s) * 200.0).round() as i64 * 5
    }
    fn get_text(&self, key: &str) -> &str;
    fn get_point(&self, key: &str) -> [f64; 2];
    fn get_list(&self, key: &str) -> &[Value];
}

impl Fields for Value {
    fn get_number(&self, key: &str, default: f64) -> f64 {
        self.get(key).map_or(default, to_number)
    }
    fn get_text(&self, key: &str) -> &str {
        self.get(key).and_then(Value::as_str).unwrap_or("")
    }
    fn get_point(&self, key: &str) -> [f64; 2] {
        self.get(key).map_or([0.0; 2], |point| {
            [to_number(&point[0]), to_number(&point[1])]
        })
    }
    fn get_list(&self, key: &str) -> &[Value] {
        self.get(key)
            .and_then(Value::as_array)
            .map_or(&[], Vec::as_slice)
    }
}

pub fn draw_in_disc(center: [f64; 2], radius: f64, rng: &mut fastrand::Rng) -> [f64; 2] {
    let (distance, angle) = (radius * rng.f64().sqrt(), rng.f64() * std::f64::consts::TAU);
    [
        center[0] + distance * angle.cos(),
        center[1] + distance * angle.sin(),
    ]
}

pub fn draw_position(
    layout: &Value,
    index: usize,
    count: usize,
    rng: &mut fastrand::Rng,
) -> [f64; 2] {
    let center = layout.get_point("center_m");
    match layout.get_text("shape") {
        "disc" => draw_in_disc(center, layout.get_number("radius_m", 0.0), rng),
        "rectangle" => {
            [0, 1].map(|axis| center[axis] + (rng.f64() - 0.5) * layout.get_point("size_m")[axis])
        }
        "line" => {
            let (from, to) = (layout.get_point("from_m"), layout.get_point("to_m"));
            [0, 1].map(|axis| {
                from[axis] + (to[axis] - from[axis]) * index as f64 / (count - 1).max(1) as f64
            })
        }
        _ => {
            let (radii, angle) = (
                layout.get_point("radii_m"),
                rng.f64() * std::f64::consts::TAU,
            );
            let offset = (rng.f64() - 0.5) * layout.get_number("width_m", 0.0);
            [
                center[0] + (radii[0] + offset) * angle.cos(),
                center[1] + (radii[1] + offset) * angle.sin(),
            ]
        }
    }
}

pub fn get_distance(from: [f64; 2], to: [f64; 2]) -> f64 {
    ((from[0] - to[0]).powi(2) + (from[1] - to[1]).powi(2)).sqrt()
}
