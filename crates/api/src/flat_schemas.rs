//! Two schemas of the description, in a form from which client generators make working code.
//!
//! Serde's flattened and tagged enums are described as `oneOf` inside `allOf`, of which generators
//! drop the fields or the whole type. As one object, whose variants' fields are optional, they do not.

use serde_json::{Map, Value, json};

const FLATTENED: [&str; 2] = ["Transaction", "Change"];
/// Those that only the flattened ones referred to.
const MERGED: [&str; 4] = [
    "Detail",
    "RecordedPayment",
    "RecordedAccountChange",
    "RecordedEndorsement",
];

#[derive(Default)]
struct Object {
    properties: Map<String, Value>,
    required: Vec<Value>,
}

pub(super) fn flatten(description: &mut Value) {
    let schemas = &mut description["components"]["schemas"];
    for name in FLATTENED {
        let Object {
            properties,
            required,
        } = Object::of(&schemas[name], schemas);
        let text = schemas[name]["description"].as_str().unwrap_or_default();
        let text = format!("{text} Each kind has only its own fields.");
        schemas[name] = json!({"type": "object", "description": text, "properties": properties, "required": required});
    }
    if let Some(schemas) = schemas.as_object_mut() {
        schemas.retain(|name, _| !MERGED.contains(&name.as_str()));
    }
}

impl Object {
    fn of(schema: &Value, schemas: &Value) -> Self {
        if let Some((_, name)) = schema["$ref"]
            .as_str()
            .and_then(|path| path.rsplit_once('/'))
        {
            return Self::of(&schemas[name], schemas);
        }
        let parts = |how| {
            schema[how]
                .as_array()
                .into_iter()
                .flatten()
                .map(|part| Self::of(part, schemas))
        };
        let own = Self {
            properties: schema["properties"]
                .as_object()
                .cloned()
                .unwrap_or_default(),
            required: schema["required"].as_array().cloned().unwrap_or_default(),
        };
        parts("allOf")
            .chain(parts("oneOf").reduce(Self::or))
            .fold(own, Self::and)
    }

    fn and(mut self, other: Self) -> Self {
        self.required.extend(other.required);
        self.with(other.properties)
    }

    fn or(mut self, other: Self) -> Self {
        self.required.retain(|name| other.required.contains(name));
        self.with(other.properties)
    }

    /// A tag takes the values of all variants.
    fn with(mut self, properties: Map<String, Value>) -> Self {
        for (name, schema) in properties {
            let known = self
                .properties
                .get_mut(&name)
                .and_then(|known| known.get_mut("enum"));
            match (
                known.and_then(Value::as_array_mut),
                schema["enum"].as_array(),
            ) {
                (Some(values), Some(more)) => {
                    values.retain(|value| !more.contains(value));
                    values.extend(more.iter().cloned());
                }
                _ => drop(self.properties.insert(name, schema)),
            }
        }
        self
    }
}
