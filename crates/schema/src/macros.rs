//! The expansion of [`define_schema!`](crate::define_schema). Each schema is an uninhabited type whose
//! [`Field::Wire`](crate::Field::Wire) is a type that prost derives.

/// Declares the schemas of one subject. See the [crate documentation](crate) for the syntax.
///
/// The calling crate depends on `prost`. A schema that a field names must be in scope in the calling module.
#[macro_export]
macro_rules! define_schema {
    ($($(#[$doc:meta])* $form:ident $name:ident for $value:ty { $($body:tt)* } $(=> $substitute:ident)?)*) => {$(
        $(#[$doc])*
        pub enum $name {}

        const _: () = {
            type InMemory = $value;
            $crate::expand_schema! { @$form $name [$($substitute)?] $($body)* }
        };
    )*};
}

#[doc(hidden)]
#[macro_export]
macro_rules! expand_schema {
    (@message $name:ident [] $($fields:tt)*) => {
        $crate::expand_fields! { [@message $name] [] $($fields)* }
    };
    (@entry $name:ident [] $($fields:tt)*) => {
        $crate::expand_fields! { [@entry $name] [] $($fields)* }
    };

    (@enum $name:ident [$($substitute:ident)?] $($number:tt => $variant:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, ::prost::Enumeration)]
        #[repr(i32)]
        pub enum Enumeration {
            $($variant = $number,)*
        }

        impl $crate::Field for $name {
            type Wire = i32;
        }

        impl $crate::Convert<InMemory> for $name {
            fn convert_to_wire(value: &InMemory) -> i32 {
                match value {
                    $(InMemory::$variant => Enumeration::$variant.into(),)*
                }
            }

            fn convert_from_wire(value: i32) -> Result<InMemory, $crate::DecodeError> {
                let error = $crate::DecodeError::UnknownValue { name: stringify!($name), value };
                match Enumeration::try_from(value) {
                    $(Ok(Enumeration::$variant) => Ok(InMemory::$variant),)*
                    Err(_) => None$(.or(Some(InMemory::$substitute)))?.ok_or(error),
                }
            }
        }
    };

    // Every variant is a message of its own, so that it can gain fields.
    (@oneof $name:ident [$($substitute:ident)?]
        $($tag:tt => $variant:ident $(($($tuple:tt)*))? $({ $($fields:tt)* })?,)*
    ) => {
        $($crate::expand_schema! { @variant $variant $(($($tuple)*))? $({ $($fields)* })? })*

        #[derive(::prost::Oneof)]
        #[prost(skip_debug)]
        #[allow(clippy::large_enum_variant, reason = "it exists only during a conversion")]
        pub enum Variants {
            $(#[prost(message, tag = $tag)] $variant($variant),)*
        }

        #[derive(::prost::Message)]
        #[prost(skip_debug)]
        pub struct Envelope {
            #[prost(oneof(Variants), tags($($tag),*))]
            variant: Option<Variants>,
        }

        impl $crate::Field for self::$name {
            type Wire = Envelope;

            fn is_known(wire: &Envelope) -> bool {
                wire.variant.is_some()
            }
        }

        impl $crate::Convert<InMemory> for self::$name {
            fn convert_to_wire(value: &InMemory) -> Envelope {
                let variant = match value {
                    $(InMemory::$variant { .. } => $variant::extract_from(value).map(Variants::$variant),)*
                };
                Envelope { variant }
            }

            fn convert_from_wire(wire: Envelope) -> ::std::result::Result<InMemory, $crate::DecodeError> {
                let error = $crate::DecodeError::UnknownVariant(stringify!($name));
                match wire.variant {
                    $(Some(Variants::$variant(fields)) => fields.into_value(),)*
                    None => None$(.or(Some(InMemory::$substitute)))?.ok_or(error),
                }
            }
        }
    };
    (@variant $variant:ident) => {
        $crate::expand_fields! { [@variant $variant {}] [] }
    };
    (@variant $variant:ident { $($fields:tt)* }) => {
        $crate::expand_fields! { [@variant $variant {}] [] $($fields)* }
    };
    (@variant $variant:ident ($($field_type:tt)*)) => {
        $crate::expand_fields! { [@variant $variant ()] [] 1 => content: $($field_type)*, }
    };
}

/// Translates each field to `[name [prost attribute] type]`, and then declares the struct and its conversions.
#[doc(hidden)]
#[macro_export]
macro_rules! expand_fields {
    ($context:tt $done:tt $tag:tt => $field:ident: Option<$($element:ident)+>, $($rest:tt)*) => {
        $crate::expand_field! { [$($element)+] [optional,] [optional,] [::std::option::Option] $context $done $tag $field $($rest)* }
    };
    ($context:tt $done:tt $tag:tt => $field:ident: OrDefault<$($element:ident)+>, $($rest:tt)*) => {
        $crate::expand_field! { [$($element)+] [optional,] [optional,] [$crate::OrDefault] $context $done $tag $field $($rest)* }
    };
    ($context:tt $done:tt $tag:tt => $field:ident: Vec<$($element:ident)+>, $($rest:tt)*) => {
        $crate::expand_field! { [$($element)+] [repeated,] [repeated,] [::std::vec::Vec] $context $done $tag $field $($rest)* }
    };
    ($context:tt $done:tt $tag:tt => $field:ident: $($element:ident)+, $($rest:tt)*) => {
        $crate::expand_field! { [$($element)+] [] [required,] [$crate::reexports::Plain] $context $done $tag $field $($rest)* }
    };

    ([@message $name:ident] $done:tt flatten $group:ident { $($parts:tt)* }) => {
        $crate::expand_fields! { [@flattened $name $group $done] [] $($parts)* }
    };

    ([@struct $wire:ident] [$([$field:ident [$($attribute:tt)*] $field_type:ty])*]) => {
        #[derive(::prost::Message)]
        #[prost(skip_debug)]
        pub struct $wire {
            $(#[prost($($attribute)*)] $field: <$field_type as $crate::Field>::Wire,)*
        }
    };

    ([@message $name:ident] [$([$field:ident $attribute:tt $field_type:ty])*]) => {
        $crate::expand_fields! { [@struct Fields] [$([$field $attribute $field_type])*] }
        $crate::expand_fields! { @convert $name InMemory [InMemory { $($field),* }] $($field $field_type),* }
        $crate::expand_fields! { @pointer $name ::std::boxed::Box<InMemory> }
        $crate::expand_fields! { @pointer $name ::std::sync::Arc<InMemory> }
    };
    (
        [@flattened $name:ident $group:ident [$([$field:ident $attribute:tt $field_type:ty])*]]
        [$([$part:ident $part_attribute:tt $part_type:ty])*]
    ) => {
        $crate::expand_fields! {
            [@struct Fields] [$([$field $attribute $field_type])* $([$part $part_attribute $part_type])*]
        }
        $crate::expand_fields! {
            @convert $name InMemory [InMemory { $($field,)* $group }] $($field $field_type,)* $($part $part_type),*;
            $group [$($part),*]
        }
        $crate::expand_fields! { @pointer $name ::std::boxed::Box<InMemory> }
        $crate::expand_fields! { @pointer $name ::std::sync::Arc<InMemory> }
    };
    ([@entry $name:ident] [$([$field:ident $attribute:tt $field_type:ty])*]) => {
        $crate::expand_fields! { [@struct Fields] [$([$field $attribute $field_type])*] }
        $crate::expand_fields! { @convert $name InMemory [($($field),*)] $($field $field_type),* }
    };
    ([@variant $variant:ident {}] [$([$field:ident $attribute:tt $field_type:ty])*]) => {
        $crate::expand_fields! { [@struct $variant] [$([$field $attribute $field_type])*] }
        $crate::expand_fields! { @extract $variant [InMemory::$variant { $($field),* }] $($field $field_type),* }
    };
    ([@variant $variant:ident ()] [[$field:ident $attribute:tt $field_type:ty]]) => {
        $crate::expand_fields! { [@struct $variant] [[$field $attribute $field_type]] }
        $crate::expand_fields! { @extract $variant [InMemory::$variant($field)] $field $field_type }
    };

    // `$shape` is both the pattern and the expression of the in-memory value.
    (@convert $name:ident $value:ident [$($shape:tt)*] $($field:ident $field_type:ty),* $(; $group:ident [$($part:ident),*])?) => {
        impl $crate::Field for $name {
            type Wire = Fields;
        }

        impl $crate::Convert<$value> for $name {
            fn convert_to_wire($($shape)*: &$value) -> Fields {
                $(let ($($part),*) = &$crate::Flatten::split_into_parts($group);)?
                Fields { $($field: <$field_type as $crate::Convert<_>>::convert_to_wire($field)),* }
            }

            fn convert_from_wire(Fields { $($field),* }: Fields) -> Result<$value, $crate::DecodeError> {
                $(let $field = <$field_type as $crate::Convert<_>>::convert_from_wire($field)?;)*
                $(let $group = $crate::Flatten::join_parts(($($part),*));)?
                ::std::result::Result::Ok($($shape)*)
            }
        }
    };
    (@extract $variant:ident [$($shape:tt)*] $($field:ident $field_type:ty),*) => {
        impl $variant {
            #[allow(irrefutable_let_patterns, reason = "an enum may have one variant")]
            fn extract_from(value: &InMemory) -> Option<Self> {
                let $($shape)* = value else { return None };
                Some(Self { $($field: <$field_type as $crate::Convert<_>>::convert_to_wire($field)),* })
            }

            fn into_value(self) -> ::std::result::Result<InMemory, $crate::DecodeError> {
                $(let $field = <$field_type as $crate::Convert<_>>::convert_from_wire(self.$field)?;)*
                ::std::result::Result::Ok($($shape)*)
            }
        }
    };
    (@pointer $name:ident $pointer:ty) => {
        impl $crate::Convert<$pointer> for $name {
            fn convert_to_wire(value: &$pointer) -> Fields {
                <Self as $crate::Convert<InMemory>>::convert_to_wire(value)
            }

            fn convert_from_wire(wire: Fields) -> Result<$pointer, $crate::DecodeError> {
                <Self as $crate::Convert<InMemory>>::convert_from_wire(wire).map(<$pointer>::new)
            }
        }
    };
}

/// Takes one field's element type, its labels as a scalar and as a message, and its container.
#[doc(hidden)]
#[macro_export]
macro_rules! expand_field {
    ([u32] $label:tt $message_label:tt $($rest:tt)*) => {
        $crate::expand_field! { @append [uint32] u32, $label $($rest)* }
    };
    ([u64] $label:tt $message_label:tt $($rest:tt)*) => {
        $crate::expand_field! { @append [uint64] u64, $label $($rest)* }
    };
    ([bool] $label:tt $message_label:tt $($rest:tt)*) => {
        $crate::expand_field! { @append [bool] bool, $label $($rest)* }
    };
    ([String] $label:tt $message_label:tt $($rest:tt)*) => {
        $crate::expand_field! { @append [string] ::std::string::String, $label $($rest)* }
    };
    ([Bytes] $label:tt $message_label:tt $($rest:tt)*) => {
        $crate::expand_field! { @append [bytes = "bytes"] $crate::reexports::Bytes, $label $($rest)* }
    };
    // On the wire an enumeration is an `int32`. Prost's accessors for it would replace unknown values.
    ([enum $element:ident] $label:tt $message_label:tt $($rest:tt)*) => {
        $crate::expand_field! { @append [int32] self::$element, $label $($rest)* }
    };
    ([$element:ident] $label:tt $message_label:tt $($rest:tt)*) => {
        $crate::expand_field! { @append [message] self::$element, $message_label $($rest)* }
    };
    (@append [$($kind:tt)*] $element:ty, [$($label:tt)*] [$($container:tt)*]
        $context:tt [$($done:tt)*] $tag:tt $field:ident $($rest:tt)*
    ) => {
        $crate::expand_fields! {
            $context [$($done)* [$field [$($kind)*, $($label)* tag = $tag] $($container)*<$element>]] $($rest)*
        }
    };
}
